#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ferry::controller {

struct User {
  std::string name;
  bool admin = false;
};

// Who may use the API; docs/controller.md has the file's format. Thread-safe.
class Tokens {
 public:
  // A failure changes nothing.
  Result<> load(const std::filesystem::path& file);

  std::optional<User> find(std::string_view secret) const;

 private:
  mutable std::mutex mutex_;
  // By the secret's hash, so that the time that a search takes says nothing about any secret.
  std::map<std::string, User> users_;
};

}  // namespace ferry::controller
