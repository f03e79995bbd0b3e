#include "programs/controller/services/last_reload.h"

#include "base/log.h"
#include "core/fleet/concerns.h"

namespace ferry::controller {

void LastReload::note(std::initializer_list<Result<>> results) {
  std::string failure;
  for (const Result<>& result : results) {
    if (!result) failure += (failure.empty() ? "" : "; ") + result.error();
  }
  failure.empty() ? log_info("reloaded") : log_error("reload_failed", {{"reason", failure}});
  const MutexLock lock(mutex_);
  failure_ = std::move(failure);
}

void LastReload::add_concern(api::CellStatus& status) const {
  const MutexLock lock(mutex_);
  if (failure_.empty()) return;
  fleet::add_concern(status, api::Concern::reload_failed, controller_, failure_);
}

}  // namespace ferry::controller
