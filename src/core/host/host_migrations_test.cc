#include "core/host/testing/rig.h"

namespace ferry::host {
namespace {

using migration::SourcePhase;
using testing::ElementsAre;

class HostMigrations : public Rig {
 protected:
  static constexpr uint64_t kReceiver = 7;

  std::shared_ptr<FakeGuest> commit() {
    const auto guest = create("vm");
    host->obey(move("m", wire::SOURCE));
    guest->outbound_block.receiver = kReceiver;
    guest->outbound_block.phase = SourcePhase::kCommitted;
    return guest;
  }

  std::string answer_to_a_lane() {
    wire::Hello hello;
    hello.set_migration("m");
    hello.set_vm("vm");
    hello.set_receiver(kReceiver);
    const Switchboard::Route route = host->switchboard().route(hello);
    if (route.source) return "source";
    return route.source_gone ? "source_gone" : "none";
  }
};

TEST_F(HostMigrations, AGuestThatRulesHybridModeOutIsOfferedOnlyForPostcopy) {
  const auto guest = create("vm");
  guest->says.set_no_hybrid("it has no room for a log");
  wire::Orders orders = move("m", wire::SOURCE);
  orders.mutable_migrate(0)->mutable_spec()->set_mode(wire::HYBRID);
  host->obey(orders);
  EXPECT_FALSE(guest->outbound());
  const wire::Report report = host->report();
  ASSERT_EQ(report.outcomes_size(), 1);
  EXPECT_THAT(report.outcomes(0).reason(), testing::HasSubstr("no room for a log"));

  orders = move("n", wire::SOURCE);
  orders.mutable_migrate(0)->mutable_spec()->set_mode(wire::POSTCOPY);
  host->obey(orders);
  EXPECT_TRUE(guest->outbound());
}

TEST_F(HostMigrations, OnlyACopyOfLocalDisksOutlastsABriefObstacle) {
  wire::Orders orders = move("m", wire::SOURCE);
  wire::MigrationSpec& spec = *orders.mutable_migrate(0)->mutable_spec();
  spec.mutable_vm()->mutable_machine();
  spec.mutable_disks()->set_pool("local");
  spec.mutable_disks()->add_blocks(1);
  wire::DiskFile& file = *spec.mutable_disks()->add_files();
  file.set_path("/pool/disk");
  file.set_bytes(kPageBytes);
  const auto guest = std::make_shared<FakeGuest>(actions, spec.vm(), Generation(1));
  host->adopt(guest, {});
  host->on_attached(guest);
  *guest->says.mutable_disks() = spec.disks();
  host->obey(orders);
  ASSERT_TRUE(guest->outbound());
  const auto is_aborted_after = [&](const char* obstacle, Duration time) {
    actions.clear();
    guest->says.set_unmovable(obstacle);
    host->tick();
    run_for(time);
    host->tick();
    return std::ranges::count(actions, "verdict") > 0;
  };
  EXPECT_FALSE(is_aborted_after("libvirtd is away", kPatienceOfADiskCopy - 1s));
  EXPECT_FALSE(is_aborted_after("", 1s));
  EXPECT_FALSE(is_aborted_after("a backup", kPatienceOfADiskCopy - 1s));
  EXPECT_TRUE(is_aborted_after("a backup", 1s));
  EXPECT_FALSE(is_aborted_after("", 1s));
  static_cast<FakeMigration&>(*guest->outbound()).says.set_data_pages(1);
  EXPECT_TRUE(is_aborted_after("a backup", 0s));
}

TEST_F(HostMigrations, ASourceWaitsForAsLongAsItIsToldTo) {
  create("vm");
  wire::Orders orders = move("m", wire::SOURCE);
  orders.mutable_migrate(0)->set_wait(true);
  host->obey(orders);
  host->obey(orders);
  EXPECT_THAT(actions, ElementsAre("tombstone"));
  host->obey(move("m", wire::SOURCE));
  EXPECT_THAT(actions, ElementsAre("tombstone", "allow handover"));
}

TEST_F(HostMigrations, ASourceWaitsOnceItsWindowHasClosedThoughNoLeaderSaysSo) {
  const auto guest = create("vm");
  wire::Orders orders = move("m", wire::SOURCE);
  orders.set_leaders_date(1000);
  orders.mutable_migrate(0)->set_not_after(1005);
  host->obey(orders);
  const auto& source = static_cast<const FakeMigration&>(*guest->outbound());
  run_for(4s);
  host->tick();
  EXPECT_FALSE(source.is_held);
  run_for(1s);
  host->tick();
  EXPECT_TRUE(source.is_held);
  host->obey(orders);  // a copy that a cut has held up
  EXPECT_TRUE(source.is_held);
  EXPECT_FALSE(guest->outbound_record().handover_allowed);
  orders.mutable_migrate(0)->set_not_after(2000);
  host->obey(orders);
  EXPECT_FALSE(source.is_held);
}

TEST_F(HostMigrations, ASourceIsToldHowLongItMayWaitForItsGuestsSake) {
  const auto guest = create("vm");
  wire::Orders orders = move("m", wire::SOURCE);
  host->obey(orders);
  const auto& source = static_cast<const FakeMigration&>(*guest->outbound());
  EXPECT_EQ(source.deadline, Time::max());
  orders.set_leaders_date(1000);
  orders.mutable_migrate(0)->set_not_after(1060);
  host->obey(orders);
  const Time window_end = source.deadline;
  EXPECT_FALSE(source.is_urgent);
  orders.mutable_migrate(0)->set_urgent(true);
  host->obey(orders);
  EXPECT_TRUE(source.is_urgent);
  orders.set_leaders_date(1060);
  host->obey(orders);
  EXPECT_EQ(window_end - source.deadline, 60s);
}

TEST_F(HostMigrations, ARestartedSourceKeepsItsWindowWithNoLeader) {
  const auto left = create("vm");
  wire::Orders orders = move("m", wire::SOURCE);
  orders.set_leaders_date(1000);
  orders.mutable_migrate(0)->set_not_after(1010);
  host->obey(orders);
  start_agent();
  const auto guest = find(*left);
  guest->outbound_block.data_pages = 1;
  guest->outbound_block.handover_allowed = left->outbound_block.handover_allowed;
  host->on_attached(guest);
  const auto& source = static_cast<const FakeMigration&>(*guest->outbound());
  run_for(8s);
  host->tick();
  EXPECT_FALSE(source.is_held);
  run_for(2s);
  host->tick();
  EXPECT_TRUE(source.is_held);
  host->obey(move("m", wire::SOURCE));
  EXPECT_FALSE(source.is_held);
}

TEST_F(HostMigrations, ASourceFollowsALeadersDateThatIsSetBack) {
  const auto guest = create("vm");
  wire::Orders orders = move("m", wire::SOURCE);
  orders.mutable_migrate(0)->set_not_after(5005);
  for (const double date : {5000, 1000}) {
    orders.set_leaders_date(date);
    host->obey(orders);
  }
  run_for(10s);
  host->tick();
  EXPECT_FALSE(static_cast<const FakeMigration&>(*guest->outbound()).is_held);
}

TEST_F(HostMigrations, AGuestMovesOnlyOnceAtATime) {
  create("vm");
  host->obey(move("m", wire::SOURCE));
  host->obey(move("n", wire::SOURCE));
  EXPECT_EQ(saved_outcomes.at("n").reason(), "the guest is not at rest");
}

TEST_F(HostMigrations, OneThatHasEndedDoesNotBeginAgainEvenIfTheDiskForgotIt) {
  const auto guest = create("vm");
  host->obey(move("m", wire::SOURCE));
  end("m", wire::SOURCE, wire::Outcome::ABORTED);
  saved_outcomes.clear();
  start_agent();
  host->on_attached(find(*guest));
  host->obey(move("m", wire::SOURCE));
  EXPECT_EQ(saved_outcomes.at("m").reason(), "it has ended here before");
}

TEST_F(HostMigrations, ACompletionIsSavedBeforeTheImageGoes) {
  const auto guest = commit();
  end("m", wire::SOURCE, wire::Outcome::COMPLETED);
  EXPECT_THAT(actions, ElementsAre("outcome", "tombstone", "kill", "erase"));
  EXPECT_EQ(guest->saved_tombstone.result(), wire::Outcome::COMPLETED);
  EXPECT_EQ(answer_to_a_lane(), "source_gone");
}

TEST_F(HostMigrations, AFullDiskLeavesNoStaleTombstoneForAGuestThatMovedAway) {
  const auto guest = create("vm");
  guest->disk_is_full = true;
  host->obey(move("m", wire::SOURCE));
  start_agent();
  host->bury(guest->saved_tombstone);
  EXPECT_EQ(host->report().outcomes_size(), 0);
}

TEST_F(HostMigrations, SourceGoneIsWithheldUntilAnAdoptedGuestAnswers) {
  const auto left = commit();
  start_agent();
  const auto guest = find(*left);
  host->obey(move("m", wire::SOURCE));
  EXPECT_EQ(answer_to_a_lane(), "none");
  EXPECT_TRUE(saved_outcomes.empty());
  host->on_attached(guest);
  EXPECT_EQ(answer_to_a_lane(), "source");
}

TEST_F(HostMigrations, NoOtherBootSaysThatAnImageIsGoneWhileItIsNeeded) {
  wire::Hello hello;
  hello.set_source_incarnation(host->report().incarnation());
  EXPECT_TRUE(host->switchboard().route(hello).source_gone);
  hello.set_source_incarnation(host->report().incarnation() + 1);
  EXPECT_FALSE(host->switchboard().route(hello).source_gone);
  hello.mutable_status()->set_phase(wire::PHASE_FINISHED);
  EXPECT_TRUE(host->switchboard().route(hello).source_gone);
}

TEST_F(HostMigrations, AKeptImageIsServedAgainIfItsDestinationDials) {
  const auto guest = commit();
  guest->outbound_block.phase = SourcePhase::kKept;
  end("m", wire::SOURCE, wire::Outcome::LOST);
  EXPECT_EQ(answer_to_a_lane(), "none");
  run_for(1ms);
  EXPECT_EQ(guest->state(), wire::GuestReport::FROZEN);
  EXPECT_EQ(answer_to_a_lane(), "source");
}

TEST_F(HostMigrations, ASecondAnswerFromAGuestStartsNoSecondSource) {
  const auto guest = commit();
  actions.clear();
  host->on_attached(guest);
  EXPECT_THAT(actions, testing::IsEmpty());
}

TEST_F(HostMigrations, AGuestThatHasArrivedRunsAndSaysHowItCame) {
  host->obey(move("m", wire::DESTINATION));
  host->on_attached(newest);
  EXPECT_THAT(actions, ElementsAre("tombstone", "attach", "introduce"));
  EXPECT_EQ(newest->state(), wire::GuestReport::INCOMING);
  end("m", wire::DESTINATION, wire::Outcome::COMPLETED);
  EXPECT_EQ(newest->state(), wire::GuestReport::RUNNING);
  EXPECT_EQ(host->report().guests(0).arrived_by(), "m");
  EXPECT_FALSE(newest->saved_tombstone.has_migration());
}

TEST_F(HostMigrations, AVmWhoseFilesAreNotOnThisDiskShowsNoProof) {
  wire::Orders orders = move("m", wire::DESTINATION);
  orders.mutable_migrate(0)->mutable_spec()->mutable_vm()->mutable_machine();
  host->obey(orders);
  host->on_attached(newest);
  const std::string earlier(wire::kProofBytes, 'e'), own(wire::kProofBytes, 'o');
  migration::DestinationRecord& record = newest->inbound_block;
  record.earlier_proofs.assign(earlier);
  record.secret.assign(own);
  record.phase = migration::DestinationPhase::kCompleted;

  record.seen_running = migration::DestinationRecord::kWithholdsProof;
  EXPECT_TRUE(newest->report().withholds_proof());
  EXPECT_THAT(newest->report().proofs(), testing::IsEmpty());

  record.seen_running = true;
  EXPECT_FALSE(newest->report().withholds_proof());
  EXPECT_THAT(newest->report().proofs(), ElementsAre(earlier, own));
}

TEST_F(HostMigrations, ARefusalThatItsSourceMayNeedOutlivesTheGuestsProcess) {
  host->obey(move("m", wire::DESTINATION));
  host->on_attached(newest);
  newest->inbound_block.may_be_committed = true;
  actions.clear();
  host->on_exit(newest, "it fell over");
  EXPECT_THAT(actions, ElementsAre("refuse: it fell over"));
  end("m", wire::DESTINATION, wire::Outcome::ABORTED);
  EXPECT_THAT(actions, testing::Contains("erase"));
}

TEST_F(HostMigrations, ASplitGuestsDeathIsReportedByItsMigration) {
  host->obey(move("m", wire::DESTINATION));
  newest->inbound_block.phase = migration::DestinationPhase::kStarted;
  actions.clear();
  host->on_exit(newest, "it fell over");
  EXPECT_THAT(actions, ElementsAre("refuse: it fell over", "guest died", "erase"));
}

}  // namespace
}  // namespace ferry::host
