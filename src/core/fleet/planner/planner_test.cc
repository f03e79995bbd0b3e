#include "core/fleet/planner/planner.h"

#include <gtest/gtest.h>

#include "core/fleet/planner/rehearsal.h"
#include "core/fleet/planner/waves.h"

namespace ferry::fleet {
namespace {

using Stage = Layout::Host::Stage;
using FlowStage = Layout::Flow::Stage;

class Planner : public ::testing::Test {
 protected:
  Planner() {
    layout.racks.resize(3, {.uplink_mbit = 2000});
    layout.jobs.emplace_back();
  }

  Index host(Index rack, uint64_t free_pages, Stage stage = Stage::kSettled) {
    layout.hosts.push_back({.rack = rack,
                            .free_pages = free_pages,
                            .link_mbit = 1000,
                            .open = stage != Stage::kEmptying,
                            .job = 0,
                            .stage = stage});
    return layout.hosts.size() - 1;
  }

  Index source(Index rack, const std::vector<uint64_t>& sizes, Stage stage = Stage::kEmptying) {
    const Index index = host(rack, 0, stage);
    for (const uint64_t pages : sizes) layout.guests.push_back({.host = index, .pages = pages});
    return index;
  }

  std::vector<Moves::Start> starts(bool parked = false) const {
    std::vector<Moves::Start> starts = plan_moves(layout).starts;
    std::erase_if(starts, [&](const Moves::Start& start) { return start.parked != parked; });
    return starts;
  }

  Layout layout;
};

TEST_F(Planner, PrefersADestinationThatHasNotProvedSlow) {
  source(0, {1});
  const Index near = host(0, 10);
  const Index far = host(1, 10);
  layout.hosts[near].received_mbit = 900;
  EXPECT_EQ(starts().at(0).destination, near);
  layout.hosts[near].received_mbit = 300;
  EXPECT_EQ(starts().at(0).destination, far);
}

TEST_F(Planner, StartsWhatTheUplinkServesAndPreparesAsManyMore) {
  for (int i = 0; i < 6; ++i) source(0, {1, 1, 1}), host(1 + i % 2, 10);
  EXPECT_EQ(starts().size(), 2u);
  EXPECT_EQ(starts(/*parked=*/true).size(), 2u);
  layout.jobs[0] = {.max_per_host = 2, .fill = true};
  EXPECT_EQ(starts().size(), 12u);
}

TEST_F(Planner, TheLongestBacklogPreparesItsNextWhileItSends) {
  source(0, {1, 1, 1, 1, 1});
  for (int i = 0; i < 4; ++i) source(0, {1, 1}), host(1, 10);
  EXPECT_EQ(layout.guests[starts(/*parked=*/true).at(0).guest].host, 0u);
}

TEST_F(Planner, PrefersItsOwnRackButPatchedHostsMore) {
  source(0, {1});
  const Index far = host(1, 10);
  const Index near = host(0, 5);
  EXPECT_EQ(starts().at(0).destination, near);
  layout.hosts[near].stage = Stage::kWaiting;
  EXPECT_EQ(starts().at(0).destination, far);
}

TEST_F(Planner, SpreadsALowCeilingOverRacksUnlessPriorityForbids) {
  source(0, {9}), source(0, {8}), source(1, {1});
  host(2, 20), host(2, 20);
  layout.jobs[0].max_in_flight = 2;
  EXPECT_EQ(starts().at(1).guest, 2u);
  layout.guests[1].priority = 1;
  EXPECT_EQ(starts().at(0).guest, 1u);
}

TEST_F(Planner, KeepsTheOnlyHoleForTheLargeGuest) {
  source(0, {1});
  layout.hosts[source(0, {4})].steady = false;
  const Index hole = host(0, 4);
  EXPECT_EQ(plan_moves(layout).waits[0], Wait::kRoomHeld);
  host(1, 1);
  EXPECT_NE(starts().at(0).destination, hole);
}

TEST_F(Planner, KeepsNoHoleForAGuestThatMayNotGoThere) {
  source(0, {1, 4});
  host(0, 4);
  layout.guests[1].unfit_kinds = {0};
  EXPECT_EQ(starts().at(0).guest, 0u);
}

TEST_F(Planner, AnUrgentJobTakesTheHoleOfAGuestThatCannotMoveNow) {
  source(0, {1});
  layout.hosts[source(0, {4})].steady = false;
  host(0, 4);
  layout.jobs[0].urgent = true;
  EXPECT_EQ(starts().at(0).guest, 0u);
}

TEST_F(Planner, ReleasesAParkedFlowOnceTheOneAheadEndsOrStalls) {
  const Index from = source(0, {});
  layout.flows = {{from, host(0, 1), 0, FlowStage::kRunning},
                  {from, host(0, 1), 0, FlowStage::kParked}};
  EXPECT_TRUE(plan_moves(layout).releases.empty());
  for (const FlowStage stage : {FlowStage::kEnding, FlowStage::kStalled}) {
    layout.flows[0].stage = stage;
    EXPECT_EQ(plan_moves(layout).releases, std::vector<Index>{1});
  }
  layout.hosts[from].steady = false;
  EXPECT_TRUE(plan_moves(layout).releases.empty());
}

TEST_F(Planner, AHostsTurnComesWhenItsGuestsFitOnPatchedHosts) {
  layout.jobs[0].rolling = true;
  const Index waiting = source(0, {2, 2}, Stage::kWaiting);
  const Index patched = host(0, 3);
  host(1, 0, Stage::kDown);
  layout.hosts[source(1, {9}, Stage::kWaiting)].free_pages = 9;
  EXPECT_TRUE(plan_wave(layout, 0).begin.empty());
  layout.hosts[patched].free_pages = 4;
  EXPECT_EQ(plan_wave(layout, 0).begin, std::vector{waiting});
}

TEST_F(Planner, ARehearsalFindsTheTightPacking) {
  source(0, {3, 2, 2});
  host(0, 4), host(1, 3);
  EXPECT_TRUE(rehearse(layout, 0).unplaced.empty());
}

}  // namespace
}  // namespace ferry::fleet
