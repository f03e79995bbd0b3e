#pragma once

#include "base/mutex.h"
#include "base/units.h"

namespace ferry::agent {

// Keeps the agent's busy threads within a number of CPU cores, since a host that is being drained
// still serves tenants. It is a token bucket: every thread is charged for the CPU time that it
// uses, but only bulk work ever waits, so page faults come first. Thread-safe; a thread may use
// only one budget.
class CpuBudget {
 public:
  explicit CpuBudget(double cores) : cores_(cores) {}

  // Charges the calling thread's CPU time since its last charge. It is cheap to call often.
  void charge() { pay(Payer::kCannotWait); }
  // Charges, and then sleeps if the budget is overdrawn, but no longer than that.
  void charge_and_wait(Duration longest = Duration::max());

  // Whether there is room for work that only saves time, such as polling.
  bool has_spare() const;

 private:
  struct Payment {
    Duration used{};
    Duration debt{};
  };
  enum class Payer { kWaits, kCannotWait };
  Payment pay(Payer payer);

  const double cores_;
  mutable Mutex mutex_;
  Time paid_at_ FERRY_GUARDED_BY(mutex_);  // when all that has been used will have been earned
};

}  // namespace ferry::agent
