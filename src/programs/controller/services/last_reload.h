#pragma once

#include <initializer_list>
#include <string>

#include "base/mutex.h"
#include "base/result.h"
#include "core/fleet/api.pb.h"

namespace ferry::controller {

// Whether the last SIGHUP could read every file. Thread-safe.
class LastReload {
 public:
  explicit LastReload(std::string controller) : controller_(std::move(controller)) {}

  void note(std::initializer_list<Result<>> results);
  void add_concern(api::CellStatus& status) const;

 private:
  const std::string controller_;
  mutable Mutex mutex_;
  std::string failure_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
