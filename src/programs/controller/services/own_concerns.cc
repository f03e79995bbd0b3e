#include "programs/controller/services/own_concerns.h"

#include "core/fleet/concerns.h"

namespace ferry::controller {

void OwnConcerns::note(api::Concern::Kind kind, const std::string& subject,
                       const std::string& detail) {
  const MutexLock lock(mutex_);
  if (detail.empty()) {
    details_.erase({kind, subject});
  } else {
    details_[{kind, subject}] = detail;
  }
}

void OwnConcerns::add_to(api::CellStatus& status) const {
  const MutexLock lock(mutex_);
  for (const auto& [about, detail] : details_)
    fleet::add_concern(status, about.first, about.second, detail);
}

}  // namespace ferry::controller
