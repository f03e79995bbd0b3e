#pragma once

#include <map>
#include <string>

#include "base/mutex.h"
#include "core/fleet/api.pb.h"

namespace ferry::controller {

// What is wrong with this controller itself. The cells that it leads list it. Thread-safe.
class OwnConcerns {
 public:
  // An empty `detail` means that all is well again.
  void note(api::Concern::Kind kind, const std::string& subject, const std::string& detail);
  void add_to(api::CellStatus& status) const;

 private:
  mutable Mutex mutex_;
  std::map<std::pair<api::Concern::Kind, std::string>, std::string> details_
      FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::controller
