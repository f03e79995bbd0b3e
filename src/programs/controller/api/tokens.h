#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "base/mutex.h"
#include "base/result.h"
#include "base/units.h"

namespace ferry::controller {

// Each role may do everything that the roles before it may.
enum class Role { kViewer, kOperator, kAdmin };
std::string_view name_of(Role role);

struct User {
  std::string name;
  Role role = Role::kViewer;
  Duration expires_at = Duration::max();  // since the Unix epoch
};

// Who may use the API; docs/reference/controller.md has the file's format. Thread-safe.
class Tokens {
 public:
  // A failure changes nothing.
  Result<> load(const std::filesystem::path& file);

  // The error is worded for the client.
  Result<User> find(std::string_view secret) const;

 private:
  mutable Mutex mutex_;
  // By the secret's hash, so that the time that a search takes says nothing about any secret.
  std::map<std::string, User> users_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
