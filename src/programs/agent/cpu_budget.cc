#include "programs/agent/cpu_budget.h"

#include <algorithm>
#include <ctime>
#include <thread>
#include <utility>

#include "base/clock.h"

namespace ferry::agent {
namespace {

constexpr Duration kChargeInterval = 1ms;  // reading a thread's CPU time is a system call
constexpr Duration kMostCredit = 20ms;
// Serving faults may overdraw the budget by itself. Only bulk transfer can put an end to the
// faults, so the debt that faults can cause and each sleep are capped to keep it going. Bulk work's
// own debt is never forgiven.
constexpr Duration kMostDebt = 100ms;
constexpr int kMostSleepOverWork = 50;

Duration thread_cpu_time() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

}  // namespace

CpuBudget::Payment CpuBudget::pay(Payer payer) {
  thread_local Time charged_at;
  thread_local Duration charged{};
  const Time time = now();
  if (time - charged_at < kChargeInterval) return {};
  charged_at = time;
  const Duration total = thread_cpu_time();
  const Duration used = total - std::exchange(charged, total);

  const MutexLock lock(mutex_);
  const Time owed_until =
      std::max(paid_at_, time - kMostCredit) + from_seconds(to_seconds(used) / cores_);
  paid_at_ = payer == Payer::kWaits ? owed_until
                                    : std::max(paid_at_, std::min(owed_until, time + kMostDebt));
  return {used, paid_at_ - time};
}

void CpuBudget::charge_and_wait(Duration longest) {
  const Payment payment = pay(Payer::kWaits);
  std::this_thread::sleep_for(std::min({payment.debt, kMostSleepOverWork * payment.used, longest}));
}

bool CpuBudget::has_spare() const {
  const MutexLock lock(mutex_);
  return paid_at_ < now() - kMostCredit / 2;
}

}  // namespace ferry::agent
