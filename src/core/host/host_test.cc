#include "core/host/testing/rig.h"

namespace ferry::host {
namespace {

class HostOrders : public Rig {
 protected:
  // Whether an order to cordon was obeyed.
  bool obeys(uint64_t term, uint64_t sequence, std::optional<uint64_t> incarnation = {}) {
    wire::Orders orders;
    orders.set_term(term);
    orders.set_sequence(sequence);
    orders.set_incarnation(incarnation.value_or(host->report().incarnation()));
    orders.set_service(wire::Orders::CORDONED);
    host->on_leaders_orders(orders);
    const bool obeyed = host->report().cordoned();
    set_service(wire::Orders::IN_SERVICE);
    return obeyed;
  }
};

TEST_F(HostOrders, OnlyTheNewestAreObeyed) {
  EXPECT_TRUE(obeys(2, 5));
  EXPECT_TRUE(obeys(2, 5));
  EXPECT_FALSE(obeys(2, 4));
  EXPECT_FALSE(obeys(1, 9));
  EXPECT_TRUE(obeys(3, 1));
}

TEST_F(HostOrders, AHostIsSafeOnlyOnceItsDiskHasTheMark) {
  unwritten = {.is_writing = true, .lacks_mark = true, .trouble = "it is full"};
  set_service(wire::Orders::DRAINING);
  EXPECT_FALSE(host->report().safe_to_reboot());
  EXPECT_EQ(host->report().mark_trouble(), "it is full");
  unwritten = {};
  EXPECT_TRUE(host->report().safe_to_reboot());
  EXPECT_EQ(host->report().mark_trouble(), "");
}

TEST_F(HostOrders, AHoldKeepsAHostFromBecomingSafeButTakesNothingBack) {
  held_for = "nova/web";
  set_service(wire::Orders::DRAINING);
  EXPECT_FALSE(host->report().safe_to_reboot());
  EXPECT_EQ(host->report().reboot_hold(), "nova/web");
  held_for.clear();
  EXPECT_TRUE(host->report().safe_to_reboot());
  held_for = "nova/late";  // its patch may have begun
  EXPECT_TRUE(host->report().safe_to_reboot());
  EXPECT_EQ(host->report().reboot_hold(), "");
}

TEST_F(HostOrders, ATermOutlastsTheAgent) {
  ASSERT_TRUE(obeys(2, 5));
  start_agent();
  EXPECT_FALSE(obeys(1, 9));
  EXPECT_TRUE(obeys(2, 1));
}

TEST_F(HostOrders, ThoseForAnEarlierBootAreRefused) {
  const uint64_t earlier = host->report().incarnation();
  saved_state.reset();
  start_agent();
  EXPECT_FALSE(obeys(1, 1, earlier));
}

TEST_F(HostOrders, ATermThatCannotBeRecordedIsNotFollowed) {
  disk_is_full = true;
  EXPECT_FALSE(obeys(1, 1));
  EXPECT_EQ(host->report().highest_term(), 0);
}

TEST_F(HostOrders, TheLevelInItsFileBecomesTheHostsOnlyOnceTheLeaderSaysSo) {
  const auto adopt = [&](const std::string& level) {
    wire::Orders orders;
    orders.set_term(1);
    orders.set_incarnation(host->report().incarnation());
    orders.set_adopt_level(level);
    host->on_leaders_orders(orders);
  };
  set_service(wire::Orders::DRAINING);
  host->on_patch_level("half");
  host->on_patch_level("new");
  adopt("half");
  EXPECT_EQ(host->report().patch_level(), "");
  EXPECT_EQ(host->report().level_in_file(), "new");
  adopt("new");
  host->on_patch_level("new");
  EXPECT_EQ(host->report().patch_level(), "new");
  EXPECT_FALSE(host->report().level_has_changed());
}

using HostService = Rig;

TEST_F(HostService, SafeToRebootIsLatchedUntilTheHostIsBackInService) {
  set_service(wire::Orders::CORDONED);
  EXPECT_FALSE(host->report().safe_to_reboot());
  set_service(wire::Orders::DRAINING);
  EXPECT_TRUE(host->report().safe_to_reboot());
  start_agent();
  EXPECT_TRUE(host->report().safe_to_reboot());
  set_service(wire::Orders::IN_SERVICE);
  EXPECT_FALSE(host->report().safe_to_reboot());
}

TEST_F(HostService, AnotherCellsTermIsForgotten) {
  saved_state->set_highest_term(7);
  start_agent();
  EXPECT_EQ(host->report().highest_term(), 7u);
  saved_state->set_cell("former");
  start_agent();
  EXPECT_EQ(host->report().highest_term(), 0u);
}

TEST_F(HostOrders, TheLatestThatKeptItClosedOutlastARebootAndADeposedLeader) {
  const auto drain = [&](uint64_t term, uint64_t sequence) {
    wire::Orders orders;
    orders.set_term(term);
    orders.set_sequence(sequence);
    orders.set_incarnation(host->report().incarnation());
    orders.set_service(wire::Orders::DRAINING);
    host->on_leaders_orders(orders);
    ASSERT_TRUE(host->report().safe_to_reboot());
  };
  drain(3, 5);
  drain(3, 8);
  saved_state.reset();
  start_agent();
  drain(2, 9);
  EXPECT_EQ(host->report().closed_by_term(), 3u);
  EXPECT_EQ(host->report().closed_by_sequence(), 8u);
}

TEST_F(HostService, AnOldDiskDoesNotCloseAnOpenHostAtItsNextBoot) {
  saved_closed = true;
  start_agent();
  saved_state.reset();
  start_agent();
  EXPECT_FALSE(host->report().cordoned());
}

TEST_F(HostService, ARefusalThatItsSourceHasYetToHearKeepsTheHostUnsafe) {
  set_service(wire::Orders::DRAINING);
  host->obey(move("m", wire::DESTINATION));
  EXPECT_THAT(actions, testing::ElementsAre("refuse: the host is cordoned"));
  EXPECT_FALSE(host->report().safe_to_reboot());
  end("m", wire::DESTINATION, wire::Outcome::ABORTED);
  EXPECT_TRUE(host->report().safe_to_reboot());
}

TEST_F(HostService, SafetyThatCannotBeRecordedIsNotClaimed) {
  set_service(wire::Orders::DRAINING);
  disk_is_full = true;
  EXPECT_FALSE(host->report().safe_to_reboot());
}

TEST_F(HostService, AnOrderThatMetAFullDiskIsCarriedOutOnceThereIsRoom) {
  disk_is_full = true;
  set_service(wire::Orders::DRAINING);
  EXPECT_FALSE(host->report().cordoned());
  disk_is_full = false;
  EXPECT_TRUE(host->report().safe_to_reboot());
}

TEST_F(HostService, ACordonThatMetAFullDiskLapsesIfItIsNoLongerAskedFor) {
  wire::Orders orders;
  orders.set_incarnation(host->report().incarnation());
  orders.set_service(wire::Orders::DRAINING);
  disk_is_full = true;
  host->on_leaders_orders(orders);
  orders.clear_service();
  host->on_leaders_orders(orders);
  disk_is_full = false;
  EXPECT_FALSE(host->report().cordoned());
}

TEST_F(HostService, AHostThatIsAboutToReopenIsNotCalledSafe) {
  set_service(wire::Orders::DRAINING);
  ASSERT_TRUE(host->report().safe_to_reboot());
  disk_is_full = true;
  set_service(wire::Orders::IN_SERVICE);
  EXPECT_TRUE(host->report().cordoned());
  EXPECT_FALSE(host->report().safe_to_reboot());
}

class HostReports : public Rig {
 protected:
  int reports_in_ticks(int ticks) {
    published = 0;
    for (int tick = 0; tick < ticks; ++tick) {
      host->tick();
      run_for(kTickInterval);
    }
    return published;
  }
};

TEST_F(HostReports, ComeFourTimesAsOftenDuringAMigration) {
  create("vm");
  EXPECT_EQ(reports_in_ticks(20), 5);
  host->obey(move("m", wire::SOURCE));
  EXPECT_EQ(reports_in_ticks(20), 20);
}

TEST_F(HostReports, RepeatAnOutcomeUntilItIsAcknowledged) {
  host->obey(move("m", wire::SOURCE));
  start_agent();
  EXPECT_EQ(host->report().outcomes_size(), 1);
  wire::Orders orders = move("m", wire::SOURCE);
  orders.add_acknowledged_outcomes("m");
  host->obey(orders);
  EXPECT_EQ(host->report().outcomes_size(), 0);
  EXPECT_TRUE(saved_outcomes.empty());
}

}  // namespace
}  // namespace ferry::host
