#include "programs/agent/cpu_budget.h"

#include <gtest/gtest.h>

#include <ctime>
#include <thread>
#include <vector>

#include "base/clock.h"

namespace ferry::agent {
namespace {

Duration cpu_time(clockid_t clock) {
  timespec used{};
  ::clock_gettime(clock, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

// So it is when memory that the host has never touched is reserved. A busy machine can only make
// the threads slower, which does not fail the test.
TEST(CpuBudget, HoldsManyThreadsWhoseStepsAreLong) {
  constexpr double kCores = 0.2;
  CpuBudget budget(kCores);
  const Time began = now();
  const Duration before = cpu_time(CLOCK_PROCESS_CPUTIME_ID);
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int step = 1; step <= 5; ++step) {
        while (cpu_time(CLOCK_THREAD_CPUTIME_ID) < step * 6ms) continue;
        budget.charge_and_wait();
      }
    });
  }
  threads.clear();
  EXPECT_LT(to_seconds(cpu_time(CLOCK_PROCESS_CPUTIME_ID) - before),
            1.2 * kCores * to_seconds(now() - began));
}

}  // namespace
}  // namespace ferry::agent
