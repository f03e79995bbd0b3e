// The end of a roll that keeps to its racks (journal/width-of-a-link.md).
#include <gtest/gtest.h>

#include "core/fleet/planner/waves.h"

namespace ferry::fleet {
namespace {

// Hosts have 100 pages, and one that waits has a guest of 70. Rack 0 has those that wait, and one
// that is being patched. Rack 1 has the empty, patched ones.
size_t hosts_that_begin(int waiting, int patched) {
  using Stage = Layout::Host::Stage;
  Layout layout;
  layout.crossings_are_slow = true;
  layout.racks.resize(2);
  layout.jobs.push_back(
      {.rolling = true, .precopies = true, .is_in_full_swing = true, .patch_s = 5});
  layout.hosts.push_back({.free_pages = 100, .open = false, .job = 0, .stage = Stage::kDown});
  for (int count = 0; count < waiting; ++count) {
    layout.guests.push_back({.host = static_cast<Index>(layout.hosts.size()), .pages = 70});
    layout.hosts.push_back(
        {.free_pages = 30, .job = 0, .stage = Stage::kWaiting, .used_pages = 70});
  }
  for (int count = 0; count < patched; ++count) {
    layout.hosts.push_back({.rack = 1, .free_pages = 100, .job = 0});
  }
  return plan_wave(layout, 0).begin.size();
}

TEST(LastRacks, JustEnoughHostsLeaveOneForItToEndInItsNextWave) {
  EXPECT_EQ(hosts_that_begin(/*waiting=*/4, /*patched=*/8), 2U);
  EXPECT_EQ(hosts_that_begin(/*waiting=*/1, /*patched=*/8), 0U);
}

TEST(LastRacks, NoneLeavesWhileRoomIsScarce) {
  EXPECT_EQ(hosts_that_begin(/*waiting=*/4, /*patched=*/4), 0U);
}

}  // namespace
}  // namespace ferry::fleet
