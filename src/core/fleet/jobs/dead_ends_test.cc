// Ways in which the simulator once got a job or a guest stuck, or the API wrong
// (journal/bugs-found.md).
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using Guest = wire::GuestReport;

class DeadEnds : public ::testing::Test {
 protected:
  DeadEnds() { rig.create("vm", "r0h0", 1024); }

  void move_to(const std::string& host, const std::string& job) {
    rig.submit("kind: migrate vm: 'vm' destination: '" + host + "'", job);
  }
  // Leaves the guest split, with its stored life as given, and then kills both halves.
  void lose_under_a_new_leader(records::Vm::Life life) {
    move_to("r0h1", "job");
    rig.await("vm", Guest::SPLIT);
    rig.depose();
    record_of(rig.store, "vm")->set_life(life);
    for (ModelHosts::Host* host : {&source, &destination}) {
      rig.hosts.power_off(*host);
      rig.hosts.power_on(*host);
    }
    rig.elect();
  }

  Rig rig{1, 3, 2048, {.power_probe = true}};
  ModelHosts::Host& source = rig.hosts["r0h0"];
  ModelHosts::Host& destination = rig.hosts["r0h1"];
};

TEST_F(DeadEnds, ASourceThatForgetsThatItMayHandOverIsToldAgain) {
  destination.cut = true;
  rig.run(200ms);
  move_to("r0h1", "job");
  ASSERT_TRUE(rig.run_until([&] { return source.images.at("vm").allowed; }));
  rig.run(500ms);
  source.images.at("vm").allowed = false;
  EXPECT_TRUE(rig.run_until([&] { return source.images.at("vm").allowed; }, 1s));
}

TEST_F(DeadEnds, AGuestThatWouldFitIsNotSaidToLackRoom) {
  rig.create("small", "r0h0", 256);
  rig.create("b", "r0h1", 1536);
  rig.create("c", "r0h2", 1536);
  const api::Plan plan = rig.submit("kind: rolling hosts: 'r0h0' dry_run: true").plan();
  ASSERT_EQ(plan.unplaced_size(), 2);
  EXPECT_EQ(plan.unplaced(0).vm(), "vm");
  EXPECT_EQ(plan.unplaced(0).reason(), "no host in service has room for it");
  EXPECT_TRUE(plan.unplaced(1).reason().starts_with("it would fit by itself"));
}

TEST_F(DeadEnds, AMoveEndsWithAGuestThatTheStoreCallsNew) {
  lose_under_a_new_leader(records::Vm::CREATING);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.job().reason(), "vm is lost");
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::lost);
}

TEST_F(DeadEnds, AKeptImageShowsThatAGuestWhichTheStoreCallsNewWasLost) {
  Store old = rig.store;
  record_of(old, "vm")->set_life(records::Vm::CREATING);
  move_to("r0h1", "job");
  rig.await("vm", Guest::SPLIT);
  rig.hosts.power_off(destination);
  rig.await("vm", Guest::KEPT);
  rig.run(1s);
  rig.store = old;
  rig.elect();
  rig.run(10s);
  rig.submit("hosts: 'r0h0'", "drain");
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::lost);
  EXPECT_EQ(rig.finish("drain").state(), api::Job::failed);
  EXPECT_EQ(rig.job("drain").reason(),
            "r0h0 keeps the image of a lost guest, and is not known to be empty");
}

TEST_F(DeadEnds, AMoveEndsWithAGuestThatIsBeingDeleted) {
  lose_under_a_new_leader(records::Vm::DELETING);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.job().reason(), "vm was deleted before it had moved");
  EXPECT_TRUE(rig.cell->vms().empty());
}

TEST_F(DeadEnds, AHostThatTheStoreCallsEmptyIsEmptiedAgain) {
  rig.submit("kind: rolling hosts: 'r0h0'");
  rig.depose();
  rig.store.at("host/r0h0").mutable_host()->set_phase(records::Host::LATCHING);
  std::erase_if(rig.store, [](const auto& entry) { return entry.second.has_migration(); });
  rig.elect();
  rig.run(1s);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(DeadEnds, AGuestOnADeadHostIsLostOnceItsParkedMoveIsGivenUp) {
  rig.create("other", "r0h0", 512);
  destination.cut = rig.hosts["r0h2"].cut = true;
  rig.submit("hosts: 'r0h0'");
  rig.run(500ms);
  rig.hosts.power_off(source);
  rig.run(10s);
  for (ModelHosts::Host* host : {&destination, &rig.hosts["r0h2"]}) {
    rig.hosts.power_on(*host);  // as a new boot, which takes none of the orders on their way
    host->cut = false;
  }
  EXPECT_EQ(rig.finish().vms().lost(), 2u);
}

TEST_F(DeadEnds, AHostIsNotSafeWhileAnOrderToReopenItMayBeOnItsWay) {
  rig.submit("hosts: 'r0h1'", "empty");
  rig.finish("empty");
  ASSERT_TRUE(rig.host("r0h1").safe_to_reboot());
  destination.cut = true;
  rig.command("uncordon_host: 'r0h1'");
  rig.submit("hosts: 'r0h1'", "again");
  EXPECT_FALSE(rig.host("r0h1").safe_to_reboot());
  destination.cut = false;
  EXPECT_EQ(rig.finish("again").state(), api::Job::completed);
  EXPECT_TRUE(rig.host("r0h1").safe_to_reboot());
}

TEST_F(DeadEnds, AnOldRecordOfAnAbortedMoveIsNotCalledCompleted) {
  destination.refuses = true;
  move_to("r0h1", "refused");
  rig.await("vm", Guest::INCOMING);
  const Store old = rig.store;
  rig.finish("refused");
  move_to("r0h2", "there");
  rig.finish("there");
  rig.run(1s);
  move_to("r0h0", "back");
  rig.finish("back");
  rig.run(2s);

  rig.store = old;
  rig.elect();
  rig.run(5s);
  EXPECT_EQ(rig.vm("vm").generation(), 3u);
  EXPECT_TRUE(rig.cell->migrations({.states = {"completed"}}).empty());
  EXPECT_TRUE(rig.cell->migrations({.active = true}).empty());
}

TEST_F(DeadEnds, AnAbortedMoveIsNotTakenForItsRetryBetweenTheSameHosts) {
  destination.refuses = true;
  move_to("r0h1", "refused");
  rig.await("vm", Guest::INCOMING);
  const Store old = rig.store;
  rig.finish("refused");
  destination.refuses = false;
  move_to("r0h1", "again");
  rig.finish("again");
  rig.run(2s);

  rig.store = old;
  rig.elect();
  rig.run(5s);
  EXPECT_EQ(rig.vm("vm").host(), "r0h1");
  EXPECT_EQ(rig.cell->migrations().at(0).state(), api::Migration::aborted);
}

TEST_F(DeadEnds, AParkedMoveThatWasCalledAbortedIsNotLetGoFromAnOldStore) {
  rig.create("other", "r0h0", 512);
  rig.hosts.pages_per_step = 1024;
  rig.submit("hosts: 'r0h0'");
  rig.run(1s);
  const auto parked = std::ranges::find_if(source.images, [](const auto& entry) {
    return entry.second.outbound && !entry.second.allowed;
  });
  ASSERT_NE(parked, source.images.end());
  const MigrationId id(parked->second.outbound->spec().id());
  // A leader of 0.4 may have called it aborted, in a write that the store has lost.
  rig.store.at("migration/" + id.value).mutable_migration()->clear_planned_under();
  rig.elect();
  EXPECT_EQ(rig.finish().vms().moved(), 2u);
  EXPECT_EQ(rig.cell->migration(id)->state(), api::Migration::aborted);
}

TEST_F(DeadEnds, AMoveWhoseOutcomesWereLostIsKnownByTheGuestThatItBrought) {
  move_to("r0h1", "job");
  rig.await("vm", Guest::INCOMING);
  rig.run_until([&] { return source.images.at("vm").allowed; });
  rig.depose();
  rig.run(60s);
  source.self.clear_outcomes();
  destination.self.clear_outcomes();
  rig.elect();
  EXPECT_EQ(rig.finish().vms().moved(), 1u);
  EXPECT_EQ(rig.cell->migrations().at(0).state(), api::Migration::completed);
}

// The frozen image is on the old move's destination, but it belongs to the next move.
TEST_F(DeadEnds, AnOldRecordOfAMoveEndsThoughItsDestinationIsNowASource) {
  move_to("r0h1", "first");
  rig.await("vm", Guest::INCOMING);
  const Store old = rig.store;
  const MigrationId first(rig.vm("vm").migration());
  rig.finish("first");
  rig.run(1s);
  rig.hosts.pages_per_step = 1;
  move_to("r0h2", "second");
  rig.await("vm", Guest::SPLIT);
  destination.cut = true;
  rig.store = old;
  rig.elect();
  rig.run(1s);
  destination.cut = false;
  rig.run(5s);
  const std::optional<api::Migration> move = rig.cell->migration(first);
  EXPECT_TRUE(!move || move->state() == api::Migration::completed);
}

// The destination's reports are late: one shows an earlier attempt's image, and the next none.
TEST_F(DeadEnds, ALateReportFromBetweenTwoAttemptsLosesNothing) {
  move_to("r0h1", "job");
  rig.await("vm", Guest::INCOMING);
  wire::Report late = rig.hosts.report(destination);
  rig.await("vm", Guest::SPLIT);
  rig.cell->handle_report(late, rig.now);
  wire::Report done = rig.hosts.report(source);
  wire::Outcome& outcome = *done.add_outcomes();
  *outcome.mutable_migration() = source.images.at("vm").outbound->spec();
  done.clear_guests();
  done.clear_migrations();
  rig.cell->handle_report(done, rig.now);
  late.clear_guests();
  late.clear_migrations();
  rig.cell->handle_report(late, rig.now);
  EXPECT_NE(rig.vm("vm").state(), api::Vm::lost);
}

// Its answer to orders that lacked the guest would be taken for a failure, while it made the guest.
TEST_F(DeadEnds, AGuestIsNotCreatedOnALaterBootOfItsHost) {
  rig.hosts.power_off(destination);
  rig.hosts.power_on(destination);
  destination.cut = true;
  rig.cell->handle_report(rig.hosts.report(destination), rig.now);
  const auto answer_orders = [&] {
    const Effects effects = rig.cell->poll(rig.now);
    if (!effects.writes.empty()) rig.cell->handle_written();
    for (const auto& [host, orders] : effects.orders) {
      if (host.value == "r0h1") rig.hosts.obey(destination, orders);
    }
  };
  answer_orders();
  const wire::Report first_answer = rig.hosts.report(destination);
  api::Command command;
  command.mutable_create_vm()->set_id("new");
  command.mutable_create_vm()->set_host("r0h1");
  command.mutable_create_vm()->set_memory_mib(1);
  rig.cell->handle_command(CommandId(1), command, rig.now);
  rig.cell->handle_report(first_answer, rig.now);
  answer_orders();
  answer_orders();

  destination.cut = false;
  rig.run(2s);
  EXPECT_EQ(rig.vm("new").state(), api::Vm::failed);
  EXPECT_TRUE(destination.images.empty());
}

TEST_F(DeadEnds, AGuestThatHangsAsItLoadsCanBeDeletedOnceItsSourceIsGone) {
  rig.hosts.lanes_are_cut = true;
  move_to("r0h1", "job");
  rig.await("vm", Guest::INCOMING);
  Guest& image = destination.images.at("vm").guest;
  image.mutable_condition()->set_trouble(wire::GuestCondition::UNRESPONSIVE);
  rig.run(1s);
  const std::string deletion = "delete_vm: '" + rig.vm("vm").uid() + "'";
  EXPECT_FALSE(rig.command(deletion).has_vm());
  destination.lags = true;  // so it seems to heed no verdict
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  rig.run(1s);
  ASSERT_EQ(rig.vm("vm").state(), api::Vm::migrating);
  EXPECT_TRUE(rig.command(deletion).has_vm());
}

}  // namespace
}  // namespace ferry::fleet::testing
