// What a leader says of moves, hosts and jobs must hold through silences, elections and deletions.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

class Figures : public ::testing::Test {
 protected:
  Figures() {
    rig.hosts.pages_per_step = 4096;
    rig.create("vm", "r0h0", 1024);
  }

  void split() {
    rig.submit("kind: migrate vm: 'vm' destination: 'r1h0'");
    await(api::Migration::postcopy);
    rig.run(500ms);
  }
  void await(api::Migration::State state) {
    ASSERT_TRUE(rig.run_until([&] { return move().state() == state; }));
  }
  void elect() {
    rig.run(200ms);
    rig.elect();
    ASSERT_TRUE(rig.run_until([&] { return rig.cell->ready(); }));
  }

  api::Migration move() const {
    const std::vector<api::Migration> moves = rig.cell->migrations();
    return moves.empty() ? api::Migration() : moves[0];
  }
  api::VmInJob row() const { return rig.cell->vms({.job = "job"}).at(0).in_job(); }
  std::vector<std::string> told(const std::string& kind, const std::string& host) const {
    std::vector<std::string> states;
    for (const api::Event& event : rig.events) {
      if (event.kind() == kind && event.host() == host) states.push_back(event.state());
    }
    return states;
  }
  std::map<api::Concern::Kind, std::string> titles() const {
    std::map<api::Concern::Kind, std::string> found;
    const api::CellStatus status = rig.cell->status();
    for (const api::Concern& concern : status.concerns()) found[concern.kind()] = concern.title();
    return found;
  }

  Rig rig{2, 2, 2048};
  ModelHosts::Host& source = rig.hosts["r0h0"];
  ModelHosts::Host& destination = rig.hosts["r1h0"];
};

TEST_F(Figures, AStallIsOnlyBoundedUntilItsDestinationIsHeard) {
  split();
  destination.lags = true;
  rig.hosts.pages_per_step = 1024;
  const Time since = rig.now;
  await(api::Migration::completed);
  const double unheard_s = to_seconds(rig.now - since) - 0.2;
  ASSERT_GT(unheard_s, 5);
  for (int term = 0; term < 2; ++term, elect()) {
    EXPECT_GE(move().stall_at_most_s(), unheard_s);
    EXPECT_GE(rig.job().stall_at_most_s(), unheard_s);
    EXPECT_GE(row().unmeasured_stall_s(), unheard_s);
  }
  destination.lags = false;
  const api::Job job = rig.finish();
  EXPECT_EQ(job.stall_at_most_s(), job.stall_s());
  EXPECT_EQ(move().stall_at_most_s(), move().stall_s());
  EXPECT_EQ(row().unmeasured_stall_s(), 0);
}

TEST_F(Figures, ACompletedMoveSaysThatItsSourceHasYetToBeHeard) {
  split();
  source.lags = true;
  await(api::Migration::completed);
  for (int term = 0; term < 2; ++term, elect()) EXPECT_TRUE(move().source_unheard());
  source.lags = false;
  rig.run(1s);
  for (int term = 0; term < 2; ++term, elect()) EXPECT_FALSE(move().source_unheard());
}

TEST_F(Figures, AMoveThatIsLostWithItsDestinationKeepsItsBound) {
  split();
  rig.hosts.power_off(destination);
  rig.run(8s);
  rig.hosts.power_on(destination);
  await(api::Migration::lost);
  EXPECT_GE(move().stall_at_most_s(), 8);
}

TEST_F(Figures, ADeathWithNoFiguresLeavesTheStallThatWasKnown) {
  split();
  wire::MigrationReport& side = *destination.images.at("vm").inbound;
  side.set_stall_us(7'000'000);
  rig.run(500ms);
  side.clear_stall_us();
  rig.hosts.kill_guest(destination, "vm");
  await(api::Migration::lost);
  rig.run(5s);
  EXPECT_EQ(move().stall_s(), 7);
  EXPECT_GT(move().stall_at_most_s(), 7);
}

TEST_F(Figures, ABackupsLabelsGoThoughAnElectionComesBeforeTheirHostIsHeard) {
  const Store backup = rig.store;
  rig.command("label_vm { vm: 'vm' set: 'tier=db' }");
  split();
  destination.cut = true;
  rig.depose();
  rig.store = backup;
  ++rig.store_id;
  for (int term = 0; term < 2; ++term, rig.run(2s)) elect();
  destination.cut = false;
  await(api::Migration::completed);
  rig.run(2s);
  EXPECT_THAT(rig.vm("vm").labels(), ElementsAre("tier=db"));
}

TEST_F(Figures, RejectedFramesAreTheSumOfBothEndsUnderAnyLeader) {
  split();
  rig.hosts.pages_per_step = 64;
  source.images.at("vm").outbound->set_stale_frames(3);
  destination.images.at("vm").inbound->set_stale_frames(4);
  rig.run(500ms);
  EXPECT_EQ(move().stale_frames(), 7);
  source.cut = destination.cut = true;
  await(api::Migration::paused);
  elect();
  EXPECT_EQ(move().stale_frames(), 7);
  source.cut = destination.cut = false;
  await(api::Migration::completed);
  elect();
  EXPECT_EQ(move().stale_frames(), 7);
}

TEST_F(Figures, ANewLeaderGivesNoCountOfPagesThatItHasNotHeard) {
  split();
  source.cut = destination.cut = true;
  elect();
  EXPECT_FALSE(move().has_pages_missing());
  EXPECT_FALSE(move().has_bytes_done());
  EXPECT_TRUE(titles().contains(api::Concern::moves_paused));
}

TEST_F(Figures, ANewLeaderKnowsOfASilentHostsSickGuest) {
  wire::GuestCondition& condition = *source.images.at("vm").guest.mutable_condition();
  condition.set_trouble(wire::GuestCondition::UNRESPONSIVE);
  rig.run(1s);
  source.cut = true;
  elect();
  EXPECT_TRUE(titles().contains(api::Concern::guest_disobeys));
  condition.Clear();
  source.cut = false;
  rig.run(1s);
  source.cut = true;
  elect();
  EXPECT_FALSE(titles().contains(api::Concern::guest_disobeys));
}

TEST_F(Figures, ASilentSourceCountsTheGuestThatNeedsItsPages) {
  split();
  source.cut = true;
  rig.run(5s);
  EXPECT_EQ(titles()[api::Concern::hosts_silent], "Host r0h0 is silent, with 1 guest");
}

TEST_F(Figures, AHostThatARestoredStoreHasNotHeardMayHaveAnyGuest) {
  destination.cut = true;
  ++rig.store_id;
  elect();
  EXPECT_EQ(titles()[api::Concern::hosts_silent],
            "Host r1h0 is silent, with an unknown number of guests");
  EXPECT_THAT(rig.cell->unaccounted_hosts({}), ElementsAre("r1h0"));
  EXPECT_THAT(rig.cell->unaccounted_hosts({.rack = "r0"}), IsEmpty());
}

TEST_F(Figures, AMoveThatEndsWithNoLeaderIsDatedByItsHostsAndHasOneHandover) {
  split();
  const double started_at = move().started_at();
  rig.depose();
  rig.events.clear();
  rig.run(60s);
  for (ModelHosts::Host* host : {&source, &destination}) {
    ASSERT_EQ(host->self.outcomes_size(), 1);
    host->self.mutable_outcomes(0)->set_ended_at_ms(1000);
    host->self.set_date_ms(56000);
  }
  elect();
  await(api::Migration::completed);
  rig.run(1s);
  EXPECT_NEAR(move().ended_at() - started_at, 6, 2);
  EXPECT_THAT(told("migration", "r0h0"), Not(Contains("handover")));
}

TEST_F(Figures, ARetractedLossReachesTheReportOfAJobThatHasEnded) {
  split();
  destination.cut = true;
  rig.run(5s);
  rig.command("declare_dead { host: 'r1h0' }");
  ASSERT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.job().vms_in_report(), 1);
  destination.cut = false;
  await(api::Migration::completed);
  EXPECT_EQ(row().moves(), 1);
  EXPECT_EQ(row().failed_moves(), 0);
  EXPECT_EQ(rig.job().vms_in_report(), 1);
}

TEST_F(Figures, ANewLeaderAnnouncesOnlyTheHostsThatHaveChanged) {
  source.cut = true;
  rig.run(5s);
  rig.depose();
  rig.events.clear();
  source.cut = false;
  for (int term = 0; term < 2; ++term) elect();
  EXPECT_THAT(told("host", "r0h0"), ElementsAre("in_service"));
  EXPECT_THAT(told("host", "r1h0"), IsEmpty());
}

TEST_F(Figures, AVerifiedGuestIsDeletedOnce) {
  rig.command("verify_vm: 'vm'");
  rig.run(1s);
  ASSERT_EQ(rig.vm("vm").verification().result(), api::Verification::verified);
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  EXPECT_EQ(std::ranges::count(told("vm", "r0h0"), "deleted"), 1);
}

}  // namespace
}  // namespace ferry::fleet::testing
