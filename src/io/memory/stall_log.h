#pragma once

#include <array>
#include <atomic>

#include "base/units.h"
#include "core/migration/orders.h"

namespace ferry::memory {

// For how long a guest's vCPUs have been stopped, or blocked on pages. The hypervisor keeps this
// log, because an agent sees neither the start nor the end of a wait, and can't tell a vCPU's fault
// from another thread's. It is the end of the page log, and all zeros at first. Times are Unix
// times. Thread-safe.
class StallLog {
 public:
  // Does nothing if the guest is stopped already.
  void on_stop(Duration time);
  void on_run(Duration time);
  // A destination's guest takes over the stop that began on its source. Only the first call counts.
  void inherit_stop(Duration time);

  // `waited` is the sum of this vCPU's finished waits. No wait counts while the guest is stopped.
  void on_blocked(uint32_t vcpu, Duration waited, Duration since) {
    waits_ns_[vcpu].store((waited - since).count(), std::memory_order_relaxed);
  }
  void on_unblocked(uint32_t vcpu, Duration waited) {
    waits_ns_[vcpu].store(waited.count(), std::memory_order_relaxed);
  }
  // The guest has room for this vCPU, but does not have it.
  void leave_out(uint32_t vcpu) { waits_ns_[vcpu].store(kAbsent, std::memory_order_relaxed); }

  Duration finished_stops() const;
  // These two include the stop, or the waits, that are not over yet.
  Duration stopped(Duration now) const;
  Duration mean_wait(uint32_t vcpus, Duration now) const;

 private:
  static constexpr int64_t kAbsent = INT64_MIN;

  std::atomic<int64_t> stopped_ns_;
  std::atomic<int64_t> stopped_at_ns_;  // 0 while it runs
  // Negative while a vCPU is blocked: the present time is then to be added.
  std::array<std::atomic<int64_t>, migration::kMaxVcpus> waits_ns_;
};

}  // namespace ferry::memory
