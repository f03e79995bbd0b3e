#include "core/fleet/planner/precedence.h"

#include <gmock/gmock.h>

#include "core/fleet/planner/planner.h"

namespace ferry::fleet {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using enum Layout::Flow::Precedence;

// Moves from rack 0 to rack 1, between hosts of their own. Every host's link has 1,000 Mbit/s.
class Writers : public ::testing::Test {
 protected:
  Writers() {
    layout.racks.resize(2, {.uplink_mbit = 4000});
    layout.jobs.emplace_back();
  }

  Index host(Index rack) {
    layout.hosts.push_back({.rack = rack,
                            .free_pages = rack == 0 ? 0U : 10U,
                            .link_mbit = 1000,
                            .open = rack != 0,
                            .job = 0});
    return layout.hosts.size() - 1;
  }
  void add_flows(std::initializer_list<double> written_mbit) {
    for (const double mbit : written_mbit) {
      layout.flows.push_back({.source = host(0),
                              .destination = host(1),
                              .job = 0,
                              .written_mbit = mbit,
                              .takes_turns = true,
                              .started_at = static_cast<double>(layout.flows.size())});
    }
  }
  size_t count_starts() const {
    return std::ranges::count(plan_moves(layout).starts, false, &Moves::Start::parked);
  }

  Layout layout;
};

TEST_F(Writers, AllGoIfTheUplinkCarriesThemAtFullSpeed) {
  add_flows({450, 450, 450, 450});
  EXPECT_THAT(give_precedence(layout), Each(kGoes));
}

TEST_F(Writers, AsManyGoAsANarrowUplinkCarries) {
  add_flows({450, 450, 450, 450});
  layout.racks[0].narrow_out_mbit = 1000;
  EXPECT_THAT(give_precedence(layout), ElementsAre(kGoes, kYields, kYields, kYields));
  layout.racks[0].narrow_out_mbit = 2000;
  EXPECT_THAT(give_precedence(layout), ElementsAre(kGoes, kGoes, kYields, kYields));
}

TEST_F(Writers, CalmGuestsShareANarrowUplink) {
  add_flows({20, 0, 50, 20});
  layout.racks[1].narrow_in_mbit = 1000;
  EXPECT_THAT(give_precedence(layout), Each(kGoes));
}

TEST_F(Writers, ABusyGuestHasItsHostsLinkToItself) {
  add_flows({450, 0});
  layout.flows[1].source = layout.flows[0].source;
  EXPECT_THAT(give_precedence(layout), ElementsAre(kGoes, kYields));
}

TEST_F(Writers, AMoveKeepsItsTurnAndASplitGuestGoesFirst) {
  add_flows({450, 450, 450});
  layout.racks[0].narrow_out_mbit = 1000;
  layout.flows[0].precedence = kYields;
  EXPECT_THAT(give_precedence(layout), ElementsAre(kYields, kGoes, kYields));
  layout.flows[2].is_committed = true;
  EXPECT_THAT(give_precedence(layout), ElementsAre(kYields, kYields, kGoes));
}

TEST_F(Writers, NobodyWaitsForAMoveThatIsHeldOrCut) {
  add_flows({450, 450, 450, 450});
  layout.racks[0].narrow_out_mbit = 1000;
  layout.flows[0].takes_turns = false;
  layout.flows[1].stage = Layout::Flow::Stage::kStalled;
  EXPECT_THAT(give_precedence(layout), ElementsAre(kGoes, kGoes, kGoes, kYields));
}

TEST_F(Writers, AnUrgentJobAndOneThatFillsNeverWait) {
  add_flows({2000, 2000});
  layout.racks[0].narrow_out_mbit = 1000;
  for (const Layout::Job& job : {Layout::Job{.fill = true}, Layout::Job{.urgent = true}}) {
    layout.jobs[0] = job;
    EXPECT_THAT(give_precedence(layout), Each(kGoes));
  }
}

TEST_F(Writers, HalfOfThoseThatMustBeSplitAwaitTheOthers) {
  add_flows({2000, 450, 2000, 2000, 2000});
  layout.racks.assign(2, {.uplink_mbit = 10'000});
  EXPECT_THAT(give_precedence(layout),
              ElementsAre(kGoes, kGoes, kGoes, kAwaitsSplit, kAwaitsSplit));
}

class Outrunners : public Writers {
 protected:
  using Stage = Layout::Flow::Stage;
  Outrunners() { add_flows({850, 850, 850, 850}); }
};

TEST_F(Outrunners, ASplitGuestKeepsItsPlaceUntilItsMoveIsOver) {
  for (const Stage stage : {Stage::kRunning, Stage::kEnding, Stage::kStalled}) {
    for (const Index index : {2, 3}) {
      layout.flows[index].is_committed = true;
      layout.flows[index].stage = stage;
    }
    EXPECT_THAT(give_precedence(layout), ElementsAre(kAwaitsSplit, kAwaitsSplit, kGoes, kGoes));
  }
}

TEST_F(Outrunners, AnOutageOfAnyLengthLetsNoMoreOfThemGo) {
  for (const bool is_short : {true, false}) {
    for (const Stage stage : {Stage::kStalled, Stage::kRunning}) {
      for (Layout::Flow& flow : layout.flows) {
        flow.stage = stage;
        flow.takes_turns = is_short;
      }
      EXPECT_THAT(give_precedence(layout), ElementsAre(kGoes, kGoes, kAwaitsSplit, kAwaitsSplit));
    }
  }
}

TEST_F(Outrunners, NoneAwaitsAMoveThatHasLongBeenCutOff) {
  layout.flows.resize(2);
  layout.flows[0].is_committed = true;
  layout.flows[0].stage = Stage::kStalled;
  layout.flows[0].takes_turns = false;
  for (const bool takes_turns : {true, false}) {
    layout.flows[1].takes_turns = takes_turns;
    EXPECT_THAT(give_precedence(layout), Each(kGoes));
  }
}

TEST_F(Outrunners, NoneAwaitsItsSplitAsItsWindowCloses) {
  for (Layout::Flow& flow : layout.flows) {
    flow.window_closes = true;
    flow.takes_turns = false;
  }
  EXPECT_THAT(give_precedence(layout), Each(kGoes));
}

TEST_F(Writers, NoneAwaitsItsSplitBecauseItsSourceIsSlow) {
  add_flows({100, 100});
  layout.flows[1].source = layout.flows[0].source;
  layout.hosts[layout.flows[0].source].sent_mbit = 50;
  EXPECT_THAT(give_precedence(layout), Each(kGoes));
}

TEST_F(Writers, AMoveThatYieldsTakesNoTurnToSplit) {
  add_flows({2000, 2000});
  layout.racks[0].narrow_out_mbit = 1000;
  EXPECT_THAT(give_precedence(layout), ElementsAre(kGoes, kYields));
}

TEST_F(Writers, ASourceWhoseMoveLeavesItsLinkHalfIdleStartsAnother) {
  add_flows({20});
  layout.guests.push_back({.host = layout.flows[0].source, .pages = 1});
  host(1);
  EXPECT_EQ(count_starts(), 0U);
  layout.flows[0].used_share = 0.5;
  EXPECT_EQ(count_starts(), 1U);
}

TEST_F(Writers, NoMoveStartsThatWouldCrowdOutAKnownOne) {
  layout.racks[0].uplink_mbit = 1200;
  for (int guest = 0; guest < 2; ++guest) {
    layout.guests.push_back({.host = host(0), .pages = 1});
    host(1);
  }
  EXPECT_EQ(count_starts(), 2U);
  layout.guests[0].written_mbit = 450;
  EXPECT_EQ(count_starts(), 1U);
}

}  // namespace
}  // namespace ferry::fleet
