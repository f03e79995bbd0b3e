#pragma once

#include <condition_variable>
#include <functional>

#include "base/mutex.h"
#include "programs/qemu/links/libvirt.h"
#include "programs/qemu/state/guest_clock.h"

namespace ferry::qemu {

// Reads a VM's clock through qemu-guest-agent, if the VM has one, and gives it back the time that
// GuestClock says it has lost. Thread-safe.
//
// The calls wait for the guest, so a thread of its own makes them. That thread never ends, so the
// object must last as long as the process.
class ClockKeeper {
 public:
  using FindDomain = std::function<Result<libvirt::Handle>()>;

  ClockKeeper(FindDomain find_domain, bool incoming);

  // From on_stop() until on_free_run() the VM may be stopped or blocked, and is left alone.
  void on_stop(Time at);
  void on_free_run();
  // A move is near, so a fresh reading is wanted.
  void read_soon();

  CarriedClock pack() const;
  void note_lead(Duration lead);
  void unpack(const CarriedClock& carried, Duration offered_at);

 private:
  [[noreturn]] void keep();
  void await_turn();
  void read_and_correct();

  const FindDomain find_domain_;
  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  GuestClock clock_ FERRY_GUARDED_BY(mutex_);
  Time runs_since_ FERRY_GUARDED_BY(mutex_) = Time::max();
  Time read_at_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::qemu
