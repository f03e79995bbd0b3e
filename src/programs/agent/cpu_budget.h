#pragma once

#include <mutex>

#include "base/units.h"

namespace ferry::agent {

// Keeps the agent's busy threads within a number of cores, since a draining host still serves
// tenants. All of them pay for what they have used, but only bulk work ever waits, so faults come
// first. Thread-safe; a thread may use only one budget.
class CpuBudget {
 public:
  explicit CpuBudget(double cores) : cores_(cores) {}

  // Each charges the calling thread's CPU time since its last charge, and is cheap to call often.
  void charge() { pay(); }
  // Then sleeps while the budget is overdrawn, but so briefly that lanes and timers stay alive.
  void charge_and_wait();

  // Whether there is room for work that only saves time, such as polling.
  bool has_spare() const;

 private:
  struct Payment {
    Duration used{};
    Duration debt{};
  };
  Payment pay();

  const double cores_;
  mutable std::mutex mutex_;
  Time paid_at_;  // when all that has been used will have been earned
};

}  // namespace ferry::agent
