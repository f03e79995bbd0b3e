// Which moves of a large hybrid roll share a host's link (journal/width-of-a-link.md).
#include <gmock/gmock.h>

#include <set>

#include "base/units.h"
#include "core/fleet/planner/planner.h"

namespace ferry::fleet {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint64_t kPagesInAGib = kGiB / kPageBytes;

// One rack, whose hosts have links of 1,000 Mbit/s.
class RollsLinks : public ::testing::Test {
 protected:
  RollsLinks() {
    layout.racks.resize(1);
    layout.jobs.push_back(
        {.rolling = true, .precopies = true, .is_in_full_swing = true, .patch_s = 5});
  }

  Index add_source(uint32_t width = 1) {
    layout.hosts.push_back({.link_mbit = 1000,
                            .open = false,
                            .job = 0,
                            .stage = Layout::Host::Stage::kEmptying,
                            .width_out = width});
    return layout.hosts.size() - 1;
  }
  Index add_destination(uint32_t width = 1) {
    layout.hosts.push_back(
        {.free_pages = 16 * kPagesInAGib, .link_mbit = 1000, .job = 0, .width_in = width});
    return layout.hosts.size() - 1;
  }
  Layout::Guest& add_guest(Index host, uint64_t pages = kPagesInAGib) {
    layout.guests.push_back({.host = host, .pages = pages, .precopies = true});
    return layout.guests.back();
  }
  Layout::Flow& add_flow(Index source, Index destination) {
    layout.flows.push_back(
        {.source = source, .destination = destination, .job = 0, .may_share = true});
    return layout.flows.back();
  }

  using Pair = std::pair<Index, Index>;
  std::vector<Pair> starts(bool parked = false) const {
    std::vector<Pair> pairs;
    const Moves moves = plan_moves(layout);
    for (const Moves::Start& start : moves.starts) {
      if (start.parked != parked) continue;
      pairs.emplace_back(layout.guests[start.guest].host, start.destination);
    }
    return pairs;
  }

  Layout layout;
};

TEST_F(RollsLinks, ASecondMoveGoesOnlyToAnotherDestination) {
  const Index source = add_source(/*width=*/2);
  add_flow(source, add_destination(/*width=*/2));
  add_guest(source);
  EXPECT_THAT(starts(), IsEmpty());
  const Index other = add_destination();
  EXPECT_THAT(starts(), ElementsAre(Pair(source, other)));
}

TEST_F(RollsLinks, ThatRefusalHoldsForNoOtherSource) {
  const Index source = add_source(/*width=*/2);
  const Index other = add_source();
  const Index destination = add_destination(/*width=*/2);
  add_flow(source, destination);
  add_guest(source).priority = 1;  // so it is refused first
  add_guest(other);
  EXPECT_THAT(starts(), ElementsAre(Pair(other, destination)));
}

TEST_F(RollsLinks, APreparedMoveAwaitsTheOneBetweenItsOwnHosts) {
  const Index source = add_source(/*width=*/2);
  const Index destination = add_destination(/*width=*/2);
  add_flow(source, destination);
  add_flow(source, destination).stage = Layout::Flow::Stage::kParked;
  add_flow(source, add_destination()).stage = Layout::Flow::Stage::kParked;
  EXPECT_THAT(plan_moves(layout).releases, ElementsAre(Index{2}));
}

TEST_F(RollsLinks, NoneJoinsAMoveToACanary) {
  const Index source = add_source(/*width=*/2);
  const Index canary = add_destination();
  layout.hosts[canary].is_canary = true;
  add_flow(source, canary);
  add_guest(source);
  add_destination();
  EXPECT_THAT(starts(), IsEmpty());
}

TEST_F(RollsLinks, CappedMovesStillShareTheirHosts) {
  layout.jobs[0].bandwidth_mbit = 100;
  const Index source = add_source();
  const Index destination = add_destination();
  add_flow(source, destination);
  add_guest(source);
  EXPECT_THAT(starts(), ElementsAre(Pair(source, destination)));
}

TEST_F(RollsLinks, AMoveIsPreparedOnlyAsThoseOfItsSourceNearTheirEnd) {
  const Index source = add_source();
  add_guest(source);
  Layout::Flow& ahead = add_flow(source, add_destination());
  add_destination();
  ahead.seconds_left = 60;
  EXPECT_THAT(starts(/*parked=*/true), IsEmpty());
  ahead.seconds_left = 2;
  EXPECT_EQ(starts(/*parked=*/true).size(), 1U);
}

TEST_F(RollsLinks, NoneIsTiedToADestinationThatMayBeBusyForLong) {
  const Index source = add_source();
  const Index destination = add_destination();
  add_guest(source);
  Layout::Flow& ahead = add_flow(add_source(), destination);
  ahead.seconds_left = 60;
  EXPECT_THAT(starts(/*parked=*/true), IsEmpty());
  ahead.seconds_left = 2;
  EXPECT_THAT(starts(/*parked=*/true), ElementsAre(Pair(source, destination)));
  ahead.may_share = false;  // its guest is busy, so more passes follow
  EXPECT_THAT(starts(/*parked=*/true), IsEmpty());
}

TEST_F(RollsLinks, ALargeGuestIsPreparedSoonerAndSoIsAnyOutsideAWideRoll) {
  const Index source = add_source();
  add_flow(source, add_destination()).seconds_left = 9;
  Layout::Guest& guest = add_guest(source, 8 * kPagesInAGib);
  EXPECT_EQ(starts(/*parked=*/true).size(), 1U);
  guest.pages = kPagesInAGib;
  EXPECT_THAT(starts(/*parked=*/true), IsEmpty());
  layout.jobs[0].is_in_full_swing = false;
  EXPECT_EQ(starts(/*parked=*/true).size(), 1U);
}

// One host has six guests, whose copies would take 67 ms each.
class BriefMoves : public RollsLinks {
 protected:
  BriefMoves() {
    const Index source = add_source();
    for (int count = 0; count < 6; ++count) {
      add_guest(source, 8 * kMiB / kPageBytes);
      add_destination();
    }
  }
};

TEST_F(BriefMoves, FourGoAtOnceEachToAnotherHostAndTheRestArePrepared) {
  const std::vector<Pair> pairs = starts();
  EXPECT_EQ(pairs.size(), 4U);
  EXPECT_EQ(std::set<Pair>(pairs.begin(), pairs.end()).size(), 4U);
  EXPECT_EQ(starts(/*parked=*/true).size(), 2U);
}

TEST_F(BriefMoves, NoneJoinsALongerOne) {
  layout.guests[0].pages = kPagesInAGib;
  EXPECT_EQ(starts().size(), 1U);
}

TEST_F(BriefMoves, TheyReachHostsThatSoakOneAtATime) {
  for (Layout::Host& host : layout.hosts) host.is_soaking = host.open;
  EXPECT_EQ(starts().size(), 1U);
}

TEST_F(BriefMoves, TheyGoOneAtATimeUntilThePatchIsProven) {
  layout.jobs[0].is_in_full_swing = false;
  EXPECT_EQ(starts().size(), 1U);
}

TEST_F(BriefMoves, TheJobsCeilingStillHolds) {
  layout.jobs[0].max_per_host = 2;
  EXPECT_EQ(plan_moves(layout).starts.size(), 2U);
}

}  // namespace
}  // namespace ferry::fleet
