#include "core/host/switchboard.h"

namespace ferry::host {

Switchboard::Route Switchboard::route(const wire::Hello& hello) const {
  const MutexLock lock(mutex_);
  const auto kept = kept_for_.find(hello.receiver());
  if (kept != kept_for_.end()) kept->second();
  const auto found = sources_.find(MigrationId(hello.migration()));
  if (found != sources_.end()) return {.source = found->second};
  // Only the boot that held the image can say that it is gone. We may be a clone of that host, and
  // can't tell. A destination that has finished destroys nothing on hearing it.
  const bool for_another_boot =
      hello.source_incarnation() != 0 && hello.source_incarnation() != incarnation_;
  const bool may_say = !for_another_boot || hello.status().phase() == wire::PHASE_FINISHED;
  return {
      .source_gone = may_say && !withheld_.contains(VmId(hello.vm())) && kept == kept_for_.end(),
      .for_another_boot = for_another_boot};
}

void Switchboard::add(const MigrationPtr& source) {
  const MutexLock lock(mutex_);
  sources_[MigrationId(source->spec().id())] = source;
}

void Switchboard::remove(const MigrationId& id) {
  const MutexLock lock(mutex_);
  sources_.erase(id);
}

void Switchboard::withhold_source_gone(const VmId& vm) {
  const MutexLock lock(mutex_);
  withheld_.insert(vm);
}

void Switchboard::allow_source_gone(const VmId& vm) {
  const MutexLock lock(mutex_);
  withheld_.extract(vm);
}

void Switchboard::keep_image_for(uint64_t receiver, std::function<void()> on_hello) {
  const MutexLock lock(mutex_);
  kept_for_[receiver] = std::move(on_hello);
}

void Switchboard::drop_image_for(uint64_t receiver) {
  const MutexLock lock(mutex_);
  kept_for_.erase(receiver);
}

}  // namespace ferry::host
