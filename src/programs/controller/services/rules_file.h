#pragma once

#include <filesystem>
#include <memory>

#include "base/mutex.h"
#include "base/result.h"
#include "core/fleet/api.pb.h"

namespace ferry::controller {

// The operator's budgets and policies (fleet/rules.h), from a JSON file. Thread-safe.
class RulesFile {
 public:
  // An empty path gives no rules. After a failure the last good ones stay.
  Result<> load(const std::filesystem::path& file);
  // Each load gives a new pointer, so comparing pointers detects a reload.
  std::shared_ptr<const api::Rules> rules() const;

 private:
  mutable Mutex mutex_;
  std::shared_ptr<const api::Rules> rules_ FERRY_GUARDED_BY(mutex_) =
      std::make_shared<const api::Rules>();
};

}  // namespace ferry::controller
