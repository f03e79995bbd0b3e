#include "core/forecast/figures.h"

#include <gtest/gtest.h>

namespace ferry::forecast {
namespace {

TEST(Figures, AQuietGuestWaitsForHalfOfItsFirstFaultRate) {
  const Figures figures{.fault_us = 100, .accesses_per_s = 200, .cold_percent = 50};
  EXPECT_NEAR(figures.blocked_share(api::postcopy), 100 * 100e-6 / 2, 1e-4);
  EXPECT_NEAR(figures.blocked_share(api::hybrid), 200 * 100e-6 / 2, 2e-4);
}

TEST(Figures, NoGuestWaitsForLongerThanItsSplit) {
  EXPECT_EQ(Figures{.accesses_per_s = 0}.blocked_share(api::postcopy), 0);
  EXPECT_NEAR(Figures{.accesses_per_s = 1e9}.blocked_share(api::postcopy), 1, 1e-3);
}

TEST(Figures, HalfOfTheWritesFallBehindAPrecopy) {
  const Figures figures{.rewritten_mib_per_s = 10};
  EXPECT_NEAR(figures.stale_share(100 * kGiB, 10s) * 100 * kGiB / kMiB, 50, 0.1);
  EXPECT_NEAR(figures.stale_share(kMiB, 1000s), 1, 1e-3);
}

TEST(Figures, ADryRunSplitsAHybridGuestOnlyIfItCannotGoWhole) {
  api::Plan plan;
  plan.add_moves()->set_memory_mib(8192);
  EXPECT_EQ(Figures().forecast(plan, api::hybrid, 100ms).mean_split_s(), 0);
  EXPECT_GT(Figures().forecast(plan, api::hybrid, 0ms).mean_split_s(), 0);
  EXPECT_GT(Figures().forecast(plan, api::postcopy, 100ms).mean_split_s(), 7);
  plan.mutable_moves(0)->set_mbit(50);  // the guest writes faster than that
  EXPECT_GT(Figures().forecast(plan, api::hybrid, 100ms).mean_split_s(), 100);
  plan.mutable_moves(0)->set_why_not_hybrid("its CPU has vmx");
  EXPECT_EQ(Figures().forecast(plan, api::hybrid, 100ms).mean_stall_s(),
            Figures().forecast(plan, api::postcopy, 100ms).mean_stall_s());
}

}  // namespace
}  // namespace ferry::forecast
