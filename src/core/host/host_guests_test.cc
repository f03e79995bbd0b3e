#include "core/host/testing/rig.h"

namespace ferry::host {
namespace {

class HostGuests : public Rig {
 protected:
  void remove_vm() {
    wire::Orders orders;
    orders.add_remove()->set_vm("vm");
    orders.mutable_remove(0)->set_generation(1);
    actions.clear();
    host->obey(orders);
  }
};

TEST_F(HostGuests, OneThatDoesNotFitIsReportedDeadAndIsNotTriedAgain) {
  for (const char* vm : {"a", "a", "b", "c", "c"}) create(vm);
  const wire::Report report = host->report();
  EXPECT_EQ(report.guests_size(), 2);
  ASSERT_EQ(report.outcomes_size(), 1);
  EXPECT_EQ(report.outcomes(0).reason(), "no room: 1 MiB needed, 0 free");
}

TEST_F(HostGuests, OneIsLaunchedOnlyOnceItsRoomIsReallyFree) {
  held = 3 * kGuestPages;
  host->obey(move("m", wire::DESTINATION));
  host->tick();
  EXPECT_THAT(actions, testing::IsEmpty());
  EXPECT_EQ(host->report().guests(0).state(), wire::GuestReport::INCOMING);
  held = 2 * kGuestPages;
  host->tick();
  EXPECT_THAT(actions, testing::ElementsAre("tombstone", "attach"));
}

TEST_F(HostGuests, AnImageThatIsFoundWithoutItsProcessIsServedOnlyIfItWasHandedOver) {
  const auto left = create("vm");
  host->obey(move("m", wire::SOURCE));
  for (const auto phase : {migration::SourcePhase::kOffered, migration::SourcePhase::kCommitted}) {
    left->outbound_block.phase = phase;
    start_agent();
    const auto found = find(*left);
    found->has_image = true;
    host->on_exit(found, "it was killed");
    const bool handed_over = phase == migration::SourcePhase::kCommitted;
    EXPECT_EQ(host->has_migrations(), handed_over);
    EXPECT_EQ(found->is_ours(), handed_over);
    EXPECT_NE(found->has_copies, handed_over);
  }
}

TEST_F(HostGuests, ADeathIsSavedBeforeTheGuestIsErased) {
  host->on_exit(create("vm"), "it fell over");
  EXPECT_THAT(actions, testing::ElementsAre("tombstone", "outcome", "erase"));
  EXPECT_EQ(host->report().outcomes(0).reason(), "it fell over");
}

TEST_F(HostGuests, ADeletionIsNotReportedAsADeath) {
  const auto guest = create("vm");
  remove_vm();
  host->on_exit(guest, "it was killed");
  host->bury(guest->saved_tombstone);
  EXPECT_THAT(actions, testing::ElementsAre("tombstone", "kill", "erase"));
}

TEST_F(HostGuests, AnImageThatADestinationMayNeedIsNotDeleted) {
  const auto guest = create("vm");
  host->obey(move("m", wire::SOURCE));
  guest->outbound_block.phase = migration::SourcePhase::kCommitted;
  remove_vm();
  EXPECT_THAT(actions, testing::IsEmpty());
}

TEST_F(HostGuests, OneThatHasYetToAnswerIsNotDeleted) {
  host->adopt(*reserve(spec_of("vm"), Generation(1)), {});
  remove_vm();
  EXPECT_THAT(actions, testing::IsEmpty());
}

TEST_F(HostGuests, OneThatCannotBeReachedIsLeftRunningAndTriedAgain) {
  const GuestPtr guest = *reserve(spec_of("vm"), Generation(1));
  host->adopt(guest, {});
  actions.clear();
  host->on_unreachable(guest, "its socket closed");
  run_for(2s);
  EXPECT_THAT(actions, testing::ElementsAre("attach"));
  EXPECT_EQ(guest->state(), wire::GuestReport::BOOTING);
  host->on_attached(guest);
  EXPECT_EQ(guest->state(), wire::GuestReport::RUNNING);
}

TEST_F(HostGuests, OneThatShutsDownInAMoveIsEndedOnceTheLeaderKnowsThatTheMoveIsOver) {
  const auto guest = create("vm");
  host->obey(move("m", wire::SOURCE));
  guest->says.set_trouble(wire::GuestCondition::SHUT_DOWN);
  actions.clear();
  host->tick();
  EXPECT_THAT(actions, testing::ElementsAre("verdict"));
  end("m", wire::SOURCE, wire::Outcome::ABORTED);
  host->tick();
  EXPECT_TRUE(guest->is_ours());

  wire::Orders orders;
  orders.add_acknowledged_outcomes("m");
  host->obey(orders);
  actions.clear();
  host->tick();
  EXPECT_THAT(actions, testing::ElementsAre("tombstone", "kill", "outcome", "erase"));
  EXPECT_TRUE(host->report().outcomes(0).shut_down());
}

TEST_F(HostGuests, OneThatIsBeingVerifiedStaysWhereItIs) {
  const auto guest = create("vm");
  wire::Orders orders = move("m", wire::SOURCE);
  orders.add_verify()->set_id("v");
  orders.mutable_verify(0)->set_vm("vm");
  host->obey(orders);
  std::exchange(guest->on_verified, nullptr)(wire::Outcome::VERIFIED, "");
  EXPECT_EQ(saved_outcomes.at("m").result(), wire::Outcome::ABORTED);
  EXPECT_EQ(saved_outcomes.at("v").result(), wire::Outcome::VERIFIED);
}

TEST_F(HostGuests, ReportsGoOutBetweenSlowLaunches) {
  launch_takes = 2s;
  wire::Orders orders;
  for (const char* vm : {"a", "b"}) *orders.add_create()->mutable_spec() = spec_of(vm);
  host->obey(orders);
  EXPECT_EQ(newest->stage(), Guest::Stage::kAdmitted);
  run_for(kTickInterval);
  EXPECT_EQ(published, 1);
  host->tick();
  EXPECT_EQ(newest->stage(), Guest::Stage::kLaunched);
}

TEST_F(HostGuests, AVerificationWhoseResultAnOldStoreForgotIsDoneAgain) {
  const auto guest = create("vm");
  wire::Orders orders, acknowledgement;
  orders.add_verify()->set_id("v");
  orders.mutable_verify(0)->set_vm("vm");
  acknowledgement.add_acknowledged_outcomes("v");
  host->obey(orders);
  std::exchange(guest->on_verified, nullptr)(wire::Outcome::VERIFIED, "");
  host->obey(orders);
  EXPECT_FALSE(guest->on_verified);
  host->obey(acknowledgement);
  host->obey(orders);
  EXPECT_TRUE(guest->on_verified);
  guest->on_verified = nullptr;
}

}  // namespace
}  // namespace ferry::host
