#include "core/host/testing/rig.h"
#include "wire/proof.h"

namespace ferry::host {
namespace {

using Mark = wire::DiskMark;

class LocalDisks : public Rig {
 protected:
  LocalDisks() {
    mark.set_state(Mark::LEAVING);
    mark.set_vm("vm");
    mark.set_generation(1);
    mark.set_leaving_by("m");
    mark.set_lock(wire::lock_for(proof));
  }

  wire::PoolsView view_pools() const override { return {.marks = {mark}}; }
  void replace_mark(const Mark& /*old*/, Mark::State state) override { mark.set_state(state); }

  Mark::State state_after_a_tick() {
    host->tick();
    return mark.state();
  }
  bool is_safe() {
    set_service(wire::Orders::DRAINING);
    host->tick();
    host->report();
    run_for(1s);
    return host->report().safe_to_reboot();
  }
  void relay(const std::string& text) {
    wire::Orders orders;
    orders.add_verdicts()->set_kind(wire::Orders::Verdict::COMPLETED);
    orders.mutable_verdicts(0)->set_proof(text);
    host->obey(orders);
  }
  static wire::Outcome outcome_of(wire::Outcome::Result result, wire::Cause cause) {
    wire::Outcome outcome;
    outcome.set_id("m");
    outcome.set_result(result);
    outcome.set_cause(cause);
    outcome.set_vm("vm");
    outcome.set_generation(1);
    outcome.mutable_migration()->mutable_vm()->mutable_disks();
    outcome.mutable_last_report();
    return outcome;
  }
  void end_source(wire::Outcome::Result result, wire::Cause cause = wire::NO_CAUSE) {
    host->on_end(outcome_of(result, cause));
  }
  void commit() {
    const auto guest = create("vm");
    host->obey(move("m", wire::SOURCE));
    guest->outbound_block.phase = migration::SourcePhase::kCommitted;
    ASSERT_EQ(state_after_a_tick(), Mark::LEAVING);
  }

  const std::string proof = std::string(wire::kProofBytes, 'p');
  Mark mark;
};

// The same for a real VM's files. The fake's guest has no machine, which the rules don't look at.
class LocalFiles : public LocalDisks {
 protected:
  LocalFiles() {
    mark.mutable_disks()->add_files();
    mark.set_arrived_by("m");
    mark.set_is_sources(true);
  }

  void replace_mark(const Mark& /*old*/, Mark::State state) override {
    mark.set_state(state);
    mark.set_is_withdrawn(state != Mark::CURRENT && state != Mark::UNMARKED);
  }
  void settle_as_set_aside(bool deletes_files) {
    wire::Orders orders;
    wire::SettleDisks& order = *orders.add_settle_disks();
    order.set_vm("vm");
    order.set_generation(1);
    order.set_state(Mark::SET_ASIDE);
    order.set_deletes_files(deletes_files);
    host->obey(orders);
  }
};

TEST_F(LocalFiles, KeepTheirPathsUntilTheirGuestHasStartedElsewhere) {
  commit();
  EXPECT_FALSE(mark.is_withdrawn());
  dynamic_cast<FakeMigration&>(*newest->outbound()).says.set_state(wire::TRANSFERRING);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
  EXPECT_TRUE(mark.is_withdrawn());
  end_source(wire::Outcome::COMPLETED);
  EXPECT_EQ(state_after_a_tick(), Mark::SET_ASIDE);
}

TEST_F(LocalFiles, NeedNoMarkOnceTheirGuestIsGivenBack) {
  commit();
  end_source(wire::Outcome::ABORTED);
  EXPECT_EQ(state_after_a_tick(), Mark::UNMARKED);
}

TEST_F(LocalFiles, InDoubtAreWithdrawnAndKeepTheirHostUnsafe) {
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
  EXPECT_TRUE(mark.is_withdrawn());
  EXPECT_FALSE(is_safe());
}

TEST_F(LocalFiles, AreWithdrawnOnceTheirHandedOverProcessHasEnded) {
  commit();
  host->on_exit(newest, "killed");
  ASSERT_EQ(host->report().guests_size(), 1);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
  EXPECT_TRUE(mark.is_withdrawn());
}

TEST_F(LocalFiles, AreWithdrawnWhileTheirDestinationIsCalledDeadAndComeBackIfItRefuses) {
  commit();
  newest->outbound_block.phase = migration::SourcePhase::kKept;
  end_source(wire::Outcome::LOST);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
  EXPECT_TRUE(mark.is_withdrawn());
  newest->enter(Guest::Stage::kAttached);
  newest->outbound_block.phase = migration::SourcePhase::kAborted;
  newest->begin_outbound();
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
}

// Its guest is kept for as long as its source may need to hear of the refusal.
TEST_F(LocalFiles, ThatWereArrivingAreWithdrawnOnceTheirGuestIsRefused) {
  mark.set_is_sources(false);
  mark.set_generation(2);
  mark.set_state(Mark::ARRIVING);
  host->obey(move("m", wire::DESTINATION));
  EXPECT_EQ(state_after_a_tick(), Mark::ARRIVING);
  EXPECT_FALSE(mark.is_withdrawn());
  newest->inbound_block.phase = migration::DestinationPhase::kRefused;
  EXPECT_EQ(state_after_a_tick(), Mark::ARRIVING);
  EXPECT_TRUE(mark.is_withdrawn());
}

// As a store that was restored from a backup may order.
TEST_F(LocalFiles, StayInDoubtThoughTheirGuestIsOrderedAgain) {
  wire::Orders orders;
  *orders.add_create()->mutable_spec() = spec_of("vm");
  host->obey(orders);
  ASSERT_EQ(host->report().guests_size(), 1);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
  EXPECT_TRUE(mark.is_withdrawn());
}

TEST_F(LocalFiles, ThatAreKnownToBeTrueKeepTheirPathsThoughTheirGuestIsDeleted) {
  host->bury(outcome_of(wire::Outcome::LOST, wire::DIED_BEFORE_COMMIT));
  settle_as_set_aside(/*deletes_files=*/false);
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
  EXPECT_EQ(state_after_a_tick(), Mark::UNMARKED);
}

// It would go on to call the files true after that guest had moved away.
TEST_F(LocalFiles, OfALostGuestNeedNoMarkOnceItIsStartedThereAgain) {
  mark.set_is_sources(false);
  mark.set_state(Mark::CURRENT);
  create("wm");
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
  wire::Orders orders;
  *orders.add_create()->mutable_spec() = spec_of("vm");
  orders.mutable_create(0)->mutable_spec()->set_restarted_as(3);
  host->obey(orders);
  host->on_attached(newest);
  EXPECT_EQ(state_after_a_tick(), Mark::UNMARKED);
}

TEST_F(LocalFiles, InDoubtOutlastTheirGuestsDeletionUntilAnOperatorDeletesThemToo) {
  settle_as_set_aside(/*deletes_files=*/false);
  EXPECT_EQ(state_after_a_tick(), Mark::KEPT);
  EXPECT_TRUE(is_safe());
  EXPECT_TRUE(host->report().disks_in_doubt().empty());
  settle_as_set_aside(/*deletes_files=*/true);
  EXPECT_EQ(state_after_a_tick(), Mark::SET_ASIDE);
}

TEST_F(LocalFiles, ThatHaveArrivedKeepTheirMarkOnlyIfTheirGuestIsLost) {
  mark.set_is_sources(false);
  mark.set_state(Mark::CURRENT);
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
  create("vm");
  EXPECT_EQ(state_after_a_tick(), Mark::UNMARKED);
}

TEST_F(LocalFiles, KeepAGuestFromAMoveThatDoesNotNameThem) {
  const auto guest = create("vm");
  *guest->says.mutable_disks() = mark.disks();
  host->obey(move("m", wire::SOURCE));
  EXPECT_FALSE(guest->outbound());
  EXPECT_EQ(host->report().outcomes(0).cause(), wire::ORDER_OUTDATED);
}

TEST_F(LocalDisks, AreSetAsideWhenTheirMoveCompletes) {
  commit();
  end_source(wire::Outcome::COMPLETED);
  EXPECT_EQ(state_after_a_tick(), Mark::SET_ASIDE);
  EXPECT_TRUE(is_safe());
}

TEST_F(LocalDisks, AreCurrentAgainWhenTheirGuestIsGivenBack) {
  commit();
  end_source(wire::Outcome::ABORTED);
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
}

TEST_F(LocalDisks, StayInDoubtIfTheirDestinationIsOnlyCalledDead) {
  commit();
  newest->outbound_block.phase = migration::SourcePhase::kKept;
  end_source(wire::Outcome::LOST);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
}

TEST_F(LocalDisks, StayInDoubtIfTheirGuestRanOnBothHosts) {
  commit();
  end_source(wire::Outcome::COMPLETED, wire::RAN_AFTER_COMMIT);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
}

TEST_F(LocalDisks, InDoubtAfterARebootKeepTheHostFromBeingSafeUntilTheProofComes) {
  relay(std::string(wire::kProofBytes, 'x'));
  EXPECT_FALSE(is_safe());
  EXPECT_EQ(host->report().disks_in_doubt_size(), 1);
  relay(proof);
  EXPECT_EQ(state_after_a_tick(), Mark::SET_ASIDE);
  EXPECT_TRUE(is_safe());
}

TEST_F(LocalDisks, StayInDoubtThoughTheirMoveIsOrderedAgainAfterAReboot) {
  wire::Orders orders = move("m", wire::SOURCE);
  wire::LocalDisks& disks =
      *orders.mutable_migrate(0)->mutable_spec()->mutable_vm()->mutable_disks();
  disks.set_pool("local");
  disks.add_blocks(1);
  host->obey(orders);
  ASSERT_EQ(host->report().outcomes().at(0).result(), wire::Outcome::ABORTED);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
}

TEST_F(LocalDisks, StayInDoubtThoughTheirGuestIsOrderedAgain) {
  wire::Orders orders;
  *orders.add_create()->mutable_spec() = spec_of("vm");
  host->obey(orders);
  ASSERT_EQ(host->report().guests_size(), 1);
  EXPECT_EQ(state_after_a_tick(), Mark::LEAVING);
}

TEST_F(LocalDisks, AreCurrentOnceTheirGuestRunsEvenIfNoMoveHasMarkedThem) {
  create("vm");
  mark.set_state(Mark::ARRIVING);
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
}

TEST_F(LocalDisks, InDoubtAreSettledByAnOperator) {
  wire::Orders orders;
  wire::SettleDisks& order = *orders.add_settle_disks();
  order.set_vm("vm");
  order.set_generation(1);
  order.set_state(Mark::CURRENT);
  host->obey(orders);
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
}

TEST_F(LocalDisks, OutliveTheirGuestUnlessTheyWereStillArriving) {
  mark.set_state(Mark::CURRENT);
  EXPECT_EQ(state_after_a_tick(), Mark::CURRENT);
  EXPECT_EQ(host->report().disks_in_doubt_size(), 1);
  EXPECT_TRUE(is_safe());
  mark.set_state(Mark::ARRIVING);
  EXPECT_EQ(state_after_a_tick(), Mark::SET_ASIDE);
  EXPECT_EQ(host->report().disks_in_doubt_size(), 0);
}

}  // namespace
}  // namespace ferry::host
