#pragma once

#include <atomic>
#include <cstddef>

#include "base/mutex.h"
#include "base/units.h"

namespace ferry::transport {

// Notices that a host with many migrations is short of CPU, from how late their timers ring.
//
// A late thread looks like a broken path from both ends. Every migration then pings, probes and
// dials again, and those handshakes make all the threads later still. So an overworked host takes
// its paths for congested (patience.h). Thread-safe.
class Overwork {
 public:
  void on_timer(Time due, Time now, size_t migrations);
  bool holds(Time now) const { return now < until_.load(std::memory_order_relaxed); }

  // An urgent lane's handshake has begun. Until it ends a guest may be blocked, so the bulk
  // transfer of each migration that has an overworked end leaves it the CPU.
  void on_handshake(Time now);
  Time holds_bulk_until() const { return held_until_; }

 private:
  Mutex mutex_;
  Time late_at_ FERRY_GUARDED_BY(mutex_);
  int times_late_ FERRY_GUARDED_BY(mutex_) = 0;  // with no long gap between them
  Time repaid_at_ FERRY_GUARDED_BY(mutex_);      // when bulk transfer will have had its half again
  std::atomic<Time> until_{};
  std::atomic<Time> held_until_{};
};

}  // namespace ferry::transport
