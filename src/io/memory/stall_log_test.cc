#include "io/memory/stall_log.h"

#include <gtest/gtest.h>

namespace ferry::memory {
namespace {

constexpr Duration kNoon = 1'800'000'000s;

TEST(StallLog, AWaitCountsWhileItLastsAndOnlyOnce) {
  StallLog log{};
  log.on_blocked(1, 2s, kNoon);
  EXPECT_EQ(log.mean_wait(4, kNoon + 6s), 2s);
  log.on_unblocked(1, 12s);
  EXPECT_EQ(log.mean_wait(4, kNoon + 60s), 3s);
}

TEST(StallLog, AWaitDoesNotCountWhileTheGuestIsHalted) {
  StallLog log{};
  log.on_blocked(0, 2s, kNoon);
  log.on_stop(kNoon + 3s);
  EXPECT_EQ(log.mean_wait(1, kNoon + 10s), 5s);
  log.on_run(kNoon + 20s);
  EXPECT_EQ(log.mean_wait(1, kNoon + 21s), 6s);
  EXPECT_EQ(log.stopped(kNoon + 21s), 17s);
}

TEST(StallLog, ABlackoutRunsFromTheSourcesStopToTheFirstRun) {
  StallLog log{};
  log.inherit_stop(kNoon);
  log.inherit_stop(kNoon + 1s);
  EXPECT_EQ(log.stopped(kNoon + 2s), 2s);
  log.on_run(kNoon + 3s);
  log.inherit_stop(kNoon + 4s);
  EXPECT_EQ(log.stopped(kNoon + 60s), 3s);
}

}  // namespace
}  // namespace ferry::memory
