#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using Guest = wire::GuestReport;

// One guest, on its way from r0h0 to r0h1.
class Verdicts : public ::testing::Test {
 protected:
  explicit Verdicts(bool probe = true)
      : rig(1, 3, 2048, {.power_probe = probe, .presume_lost_after = 30s}) {
    rig.create("vm", "r0h0", 1024);
  }

  void move_until(Guest::State state) {
    rig.submit("kind: migrate vm: 'vm' destination: 'r0h1'");
    rig.await("vm", state);
  }
  bool becomes(api::Vm::State state, Duration limit = 20s) {
    return rig.run_until([&] { return rig.cell->vm(VmId("vm")) && rig.vm("vm").state() == state; },
                         limit);
  }

  Rig rig;
  ModelHosts::Host& source = rig.hosts["r0h0"];
  ModelHosts::Host& destination = rig.hosts["r0h1"];
};

class VerdictsWithoutProbe : public Verdicts {
 protected:
  VerdictsWithoutProbe() : Verdicts(false) {}
};

TEST_F(Verdicts, ASourceWithoutPowerLosesASplitGuest) {
  move_until(Guest::SPLIT);
  rig.hosts.power_off(source);
  ASSERT_TRUE(becomes(api::Vm::lost));
  EXPECT_TRUE(destination.images.empty());
  EXPECT_EQ(rig.finish().vms().lost(), 1u);
  EXPECT_EQ(rig.cell->migrations().at(0).state(), api::Migration::lost);
}

TEST_F(Verdicts, ASourceThatDiesAfterTheLastPageLosesNothing) {
  move_until(Guest::SPLIT);
  rig.await("vm", Guest::RUNNING);
  rig.hosts.power_off(source);
  EXPECT_FALSE(becomes(api::Vm::lost));
  EXPECT_EQ(rig.finish().vms().moved(), 1u);
  EXPECT_FALSE(destination.images.at("vm").inbound);
}

TEST_F(Verdicts, ADeadDestinationLeavesTheImageKeptUntilItIsDeleted) {
  move_until(Guest::FROZEN);
  rig.hosts.power_off(destination);
  ASSERT_TRUE(becomes(api::Vm::lost));
  rig.await("vm", Guest::KEPT);
  EXPECT_FALSE(rig.cell->migrations().at(0).has_pages_missing());

  rig.submit("hosts: 'r0h0'", "drain");
  EXPECT_EQ(rig.finish("drain").hosts().done(), 0u);
  EXPECT_FALSE(rig.host("r0h0").safe_to_reboot());
  rig.command("delete_vm: 'vm'");
  EXPECT_TRUE(rig.run_until([&] { return rig.host("r0h0").safe_to_reboot(); }));
  EXPECT_TRUE(rig.cell->vms().empty());
}

TEST_F(Verdicts, SilenceOnlyPresumesAndTheGuestCarriesOn) {
  move_until(Guest::SPLIT);
  source.cut = true;
  ASSERT_TRUE(becomes(api::Vm::presumed_lost, 40s));
  EXPECT_FALSE(becomes(api::Vm::lost, 200s));
  source.cut = false;
  EXPECT_TRUE(becomes(api::Vm::running));
}

TEST_F(Verdicts, AnAnswerFromTheProbeIsNotAboutALaterBoot) {
  source.cut = true;
  rig.run(4s);
  const std::vector<Probe> probes = rig.cell->poll(rig.now += 3s).probes;
  source.cut = false;
  rig.run(1s);
  for (const Probe& probe : probes) rig.cell->handle_probe(probe, Power::kOff, rig.now);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::running);
}

TEST_F(VerdictsWithoutProbe, ARebootIsEvidence) {
  move_until(Guest::SPLIT);
  rig.hosts.power_off(destination);
  EXPECT_FALSE(becomes(api::Vm::lost));
  rig.hosts.power_on(destination);
  EXPECT_TRUE(becomes(api::Vm::lost));
}

TEST_F(VerdictsWithoutProbe, AHostDeclaredDeadComesBackQuarantined) {
  EXPECT_TRUE(rig.command("declare_dead { host: 'r0h0' }").has_error());
  source.cut = true;
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h0' }");
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::lost);
  source.cut = false;
  EXPECT_TRUE(becomes(api::Vm::running));
  EXPECT_EQ(rig.host("r0h0").state(), api::quarantined);
  rig.command("uncordon_host: 'r0h0'");
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST_F(VerdictsWithoutProbe, ALossIsRetractedInFullWhenItsDeadDestinationReturns) {
  rig.create("other", "r0h0", 512);
  rig.hosts["r0h2"].cut = true;  // so that the job lasts
  rig.run(4s);
  rig.submit("hosts: 'r0h0' max_in_flight: 1");
  rig.await("vm", Guest::SPLIT);
  destination.cut = true;
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h1' }");
  ASSERT_TRUE(becomes(api::Vm::lost));
  EXPECT_EQ(rig.job().vms().lost(), 1u);
  const MigrationId move(rig.vm("vm").migration());

  rig.elect();
  destination.cut = false;
  EXPECT_TRUE(becomes(api::Vm::migrating));
  EXPECT_TRUE(becomes(api::Vm::running));
  EXPECT_EQ(rig.cell->migration(move)->state(), api::Migration::completed);
  EXPECT_EQ(rig.job().vms().lost(), 0u);
  EXPECT_EQ(rig.host("r0h1").state(), api::quarantined);
}

// The two hosts can't reach each other throughout, so nothing changes between them.
class HalvesApart : public VerdictsWithoutProbe {
 protected:
  void lose_with(ModelHosts::Host& host) {
    rig.hosts.lanes_are_cut = host.cut = true;
    rig.run(5s);
    rig.command(fmt::format("declare_dead {{ host: '{}' }}", host.self.host()));
  }

  void expect_retraction() {
    rig.run(2s);
    ASSERT_EQ(rig.vm("vm").state(), api::Vm::lost);
    rig.elect();
    EXPECT_FALSE(becomes(api::Vm::migrating, 10s));
    source.cut = destination.cut = false;
    EXPECT_TRUE(becomes(api::Vm::migrating));
    EXPECT_FALSE(becomes(api::Vm::lost, 10s));
    EXPECT_TRUE(rig.cell->migrations({.states = {"lost"}}).empty());
  }
};

TEST_F(HalvesApart, AKeptImageAndADestinationThatHasYetToStartAreNoLoss) {
  move_until(Guest::FROZEN);
  lose_with(destination);
  rig.await("vm", Guest::KEPT);
  expect_retraction();
  rig.hosts.lanes_are_cut = false;
  EXPECT_TRUE(becomes(api::Vm::running));
}

TEST_F(HalvesApart, AnOrphanAndItsFrozenSourceAreNoLoss) {
  move_until(Guest::SPLIT);
  rig.hosts.lanes_are_cut = true;
  rig.run(1s);
  destination.images.at("vm").guest.set_state(Guest::ORPHANED);
  destination.images.at("vm").inbound.reset();
  lose_with(source);
  expect_retraction();
}

TEST_F(HalvesApart, AnOrphanWhoseSourceHasRunStaysLostThroughAnElection) {
  move_until(Guest::SPLIT);
  rig.hosts.lanes_are_cut = true;
  rig.run(1s);
  destination.images.at("vm").guest.set_state(Guest::ORPHANED);
  destination.images.at("vm").inbound.reset();
  lose_with(source);
  ASSERT_TRUE(becomes(api::Vm::lost));
  ModelHosts::Image& image = source.images.at("vm");
  wire::Outcome& outcome = *source.self.add_outcomes();
  outcome.set_id("ran");
  outcome.set_result(wire::Outcome::LOST);
  outcome.set_vm(image.guest.spec().vm());
  outcome.set_generation(image.guest.generation());
  outcome.set_role(wire::SOURCE);
  *outcome.mutable_migration() = std::exchange(image.outbound, {})->spec();
  wire::set_reason(outcome, wire::because(wire::RAN_AFTER_COMMIT));
  image.guest.set_state(Guest::KEPT);
  image.guest.mutable_condition()->set_trouble(wire::GuestCondition::NOT_STOPPED);
  source.cut = false;
  EXPECT_FALSE(rig.run_until([&] { return rig.vm("vm").state() != api::Vm::lost; }, 10s));
  rig.elect();
  rig.run(10s);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::lost);
}

TEST_F(VerdictsWithoutProbe, ARetractionReopensAMoveThatWasLostBeforeAnotherWasHeardOf) {
  destination.cut = true;
  rig.run(200ms);
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h1'");
  ASSERT_TRUE(rig.run_until([&] { return source.images.at("vm").outbound.has_value(); }));
  wire::MigrationSpec earlier = source.images.at("vm").outbound->spec();
  rig.run(500ms);
  source.cut = true;
  rig.depose();
  rig.hosts.power_off(destination);
  rig.hosts.power_on(destination);
  destination.cut = false;
  record_of(rig.store, "vm")->set_life(records::Vm::LOST);
  records::Migration& lost = *rig.store.at("migration/" + earlier.id()).mutable_migration();
  earlier.set_id("m-earlier");
  *rig.store["migration/m-earlier"].mutable_migration() = lost;
  *rig.store["migration/m-earlier"].mutable_migration()->mutable_spec() = earlier;
  lost.mutable_view()->set_state(api::Migration::lost);
  rig.elect();
  rig.command("declare_dead { host: 'r0h0' }");
  rig.run(2s);
  EXPECT_EQ(rig.cell->migrations({.states = {"lost"}}).size(), 2u);

  rig.elect();
  source.cut = false;
  EXPECT_TRUE(becomes(api::Vm::running));
  EXPECT_TRUE(rig.cell->migrations({.states = {"lost"}}).empty());
}

TEST_F(VerdictsWithoutProbe, AQuarantinedHostDestroysNothing) {
  source.cut = true;
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h0' }");
  source.cut = false;
  rig.run(3s);
  rig.command("delete_vm: 'vm'");
  rig.run(10s);
  EXPECT_EQ(source.images.size(), 1u);
  rig.command("uncordon_host: 'r0h0'");
  EXPECT_TRUE(rig.run_until([&] { return source.images.empty(); }));
}

class OldDeclaration : public VerdictsWithoutProbe {
 protected:
  // The host is back in service, and silent when the store returns to its declaration.
  void expect_no_loss_after_restoring(const Store& old) {
    rig.run(1s);
    rig.command("uncordon_host: 'r0h1'");
    move_until(Guest::SPLIT);
    rig.finish();
    rig.submit("kind: migrate vm: 'vm' destination: 'r0h2'", "onward");
    ModelHosts::Host& third = rig.await("vm", Guest::SPLIT);
    destination.cut = true;
    rig.store = old;
    rig.elect();
    EXPECT_FALSE(becomes(api::Vm::lost, 100s));
    EXPECT_EQ(third.images.size(), 1u);
    EXPECT_EQ(rig.host("r0h1").state(), api::unreachable);
    destination.cut = false;
    EXPECT_TRUE(becomes(api::Vm::running));
  }

  Store declare_and_back_up() {
    rig.run(5s);
    rig.command("declare_dead { host: 'r0h1' }");
    return rig.store;
  }
};

TEST_F(OldDeclaration, IsNotAboutALaterBoot) {
  rig.hosts.power_off(destination);
  const Store old = declare_and_back_up();
  rig.hosts.power_on(destination);
  expect_no_loss_after_restoring(old);
}

TEST_F(OldDeclaration, LosesNothingIfItWasWithdrawn) {
  destination.cut = true;
  const Store old = declare_and_back_up();
  destination.cut = false;
  expect_no_loss_after_restoring(old);
}

TEST_F(VerdictsWithoutProbe, ADeclarationThatNamedNoBootIsAskedForAgain) {
  move_until(Guest::SPLIT);
  rig.await("vm", Guest::RUNNING);
  rig.hosts.power_off(source);
  destination.cut = true;
  rig.store.clear();
  rig.elect();
  rig.command("declare_dead { host: 'r0h0' }");
  rig.elect();
  destination.cut = false;
  rig.run(5s);
  EXPECT_EQ(rig.host("r0h0").state(), api::unreachable);
  rig.command("declare_dead { host: 'r0h0' }");
  EXPECT_EQ(rig.host("r0h0").state(), api::dead);
  EXPECT_TRUE(rig.run_until([&] { return !destination.images.at("vm").inbound; }));
}

TEST_F(VerdictsWithoutProbe, AFrozenImageThatOutlivedItsRecordCanBeDeleted) {
  move_until(Guest::SPLIT);
  source.cut = true;
  rig.hosts.power_off(destination);
  rig.hosts.power_on(destination);
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h0' }");
  rig.command("delete_vm: 'vm'");
  rig.elect();
  source.cut = false;
  rig.run(1s);
  rig.command("delete_vm: 'vm'");
  rig.command("uncordon_host: 'r0h0'");
  EXPECT_TRUE(rig.run_until([&] { return source.images.empty(); }));
}

TEST_F(Verdicts, ANewLeaderFinishesTheDeletionOfALostGuest) {
  move_until(Guest::FROZEN);
  rig.hosts.power_off(destination);
  ASSERT_TRUE(becomes(api::Vm::lost));
  rig.run(1s);
  record_of(rig.store, "vm")->set_life(records::Vm::DELETING);
  rig.hosts["r0h2"].cut = true;
  rig.elect();
  rig.after_step = [&] { EXPECT_TRUE(rig.cell->vms({.states = {"unknown", "running"}}).empty()); };
  EXPECT_TRUE(rig.run_until([&] { return rig.cell->vms().empty() && source.images.empty(); }, 5s));
}

TEST_F(Verdicts, ADeletedGuestDoesNotComeBackFromTheImageOnItsCutSource) {
  move_until(Guest::SPLIT);
  rig.await("vm", Guest::RUNNING);
  rig.cell->handle_disconnected(HostId("r0h0"), rig.now);
  source.cut = true;
  rig.finish();
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  rig.elect();
  ASSERT_EQ(source.images.size(), 1u);
  source.cut = false;
  rig.after_step = [&] { EXPECT_TRUE(rig.cell->vms().empty()); };
  EXPECT_TRUE(rig.run_until([&] { return source.images.empty(); }, 5s));
}

TEST_F(Verdicts, ADeletedGuestDoesNotComeBackFromAnOldDisk) {
  move_until(Guest::FROZEN);
  rig.hosts.power_off(destination);
  rig.await("vm", Guest::KEPT);
  const wire::Report disk = source.self;
  ASSERT_GT(disk.outcomes_size(), 0);
  ASSERT_TRUE(becomes(api::Vm::lost));  // a guest that is still moving can't be deleted
  ASSERT_FALSE(rig.command("delete_vm: 'vm'").has_error());
  rig.run(1s);
  rig.after_step = [&] { EXPECT_TRUE(rig.cell->vms().empty()); };
  for (const char* forgotten : {"nothing", "migration/", "host/"}) {
    std::erase_if(rig.store, [&](const auto& entry) { return entry.first.starts_with(forgotten); });
    *source.self.mutable_outcomes() = disk.outcomes();
    rig.run(1s);
    *source.self.mutable_outcomes() = disk.outcomes();
    rig.elect();
    rig.run(5s);
  }
}

TEST_F(Verdicts, NorFromOneThatTurnsUpAfterTheStoreWasEmptied) {
  move_until(Guest::SPLIT);
  ASSERT_TRUE(rig.run_until([&] { return source.self.outcomes_size() > 0; }));
  const wire::Report disk = source.self;
  rig.finish();
  rig.command("delete_vm: 'vm'");
  rig.run(2s);
  rig.store.clear();
  rig.elect();
  rig.run(2s);
  *source.self.mutable_outcomes() = disk.outcomes();
  rig.run(2s);
  EXPECT_TRUE(rig.cell->vms().empty());
}

TEST_F(VerdictsWithoutProbe, AGuestThatWasDeletedAsLostIsListedAgainIfItStillRuns) {
  source.cut = true;
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h0' }");
  rig.command("delete_vm: 'vm'");
  rig.elect();
  source.cut = false;
  EXPECT_TRUE(becomes(api::Vm::running));
  rig.command("uncordon_host: 'r0h0'");
  rig.run(5s);
  EXPECT_EQ(source.images.size(), 1u);
}

TEST_F(VerdictsWithoutProbe, AJobThatHasEndedSaysThatADeletedGuestIsBack) {
  source.cut = true;
  rig.run(5s);
  rig.submit("hosts: 'r0h0'");
  rig.command("declare_dead { host: 'r0h0' }");
  ASSERT_EQ(rig.finish().vms().lost(), 1u);
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  ASSERT_TRUE(rig.cell->vms().empty());
  rig.elect();
  source.cut = false;
  ASSERT_TRUE(becomes(api::Vm::running));
  EXPECT_TRUE(rig.job().reason().ends_with("found again")) << rig.job().reason();
}

TEST_F(VerdictsWithoutProbe, AJobThatGoesOnCountsADeletedGuestThatIsBackOnceAndNotAsLost) {
  rig.create("other", "r0h0", 512);
  rig.submit("hosts: 'r0h0' max_in_flight: 1");
  ModelHosts::Host& home = rig.await("vm", Guest::SPLIT);
  rig.command("pause_job: 'job'");
  ASSERT_TRUE(becomes(api::Vm::running));
  home.cut = true;
  rig.run(5s);
  rig.command(fmt::format("declare_dead {{ host: '{}' }}", home.self.host()));
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  ASSERT_FALSE(rig.cell->vm(VmId("vm")));
  ASSERT_EQ(rig.job().vms().lost(), 1u);
  home.cut = false;
  ASSERT_TRUE(becomes(api::Vm::running));
  EXPECT_EQ(rig.job().vms().ShortDebugString(), "total: 2 waiting: 1 moved: 1");
}

// The simulator's seed 930107562, at 6a2bb694.
TEST_F(VerdictsWithoutProbe, AGuestThatWasDeletedAsLostInMidMoveIsNotContestedIfItLives) {
  rig.hosts.pages_per_step = 1024;
  move_until(Guest::SPLIT);
  source.cut = destination.cut = true;
  for (const char* name : {"r0h0", "r0h1"}) rig.cell->handle_disconnected(HostId(name), rig.now);
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h0' }");
  rig.command("declare_dead { host: 'r0h1' }");
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  source.images.at("vm").guest.set_state(Guest::RUNNING);  // as just before its handover
  source.cut = false;
  ASSERT_TRUE(rig.run_until([&] { return !rig.cell->vms().empty(); }, 5s));
  source.images.at("vm").guest.set_state(Guest::FROZEN);
  destination.cut = false;
  rig.run(60s);
  EXPECT_EQ(std::ranges::count(rig.events, "conflict", &api::Event::state), 0);
}

TEST_F(VerdictsWithoutProbe, ItsMoveGetsItsTrueEndThoughThatCameWhileItsHostsWereUnheard) {
  rig.hosts.pages_per_step = 1024;
  move_until(Guest::SPLIT);
  source.cut = destination.cut = true;
  for (const char* name : {"r0h0", "r0h1"}) rig.cell->handle_disconnected(HostId(name), rig.now);
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h0' }");
  rig.command("declare_dead { host: 'r0h1' }");
  rig.command("delete_vm: 'vm'");
  rig.run(1s);
  source.cut = destination.cut = false;
  while (!source.images.empty()) rig.hosts.step();
  rig.run(10s);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::running);
  ASSERT_EQ(rig.cell->migrations().size(), 1u);
  EXPECT_EQ(rig.cell->migrations()[0].state(), api::Migration::completed);
}

// The backup is older than the guest, though it has the guest's hosts.
class Restored : public Verdicts {
 protected:
  void restore(const Store& backup) {
    rig.store = backup;
    ++rig.store_id;
    rig.events.clear();
    rig.elect();
  }
  void restore_without_guests() {
    std::erase_if(rig.store, [](const auto& entry) { return !entry.first.starts_with("host/"); });
    restore(rig.store);
  }
  // How a lost guest is shown after a restore, while a host that it never met is silent.
  api::Vm::State loss_after_a_restore() {
    EXPECT_TRUE(becomes(api::Vm::lost));
    rig.run(1s);
    rig.hosts["r0h2"].cut = true;
    restore(rig.store);
    rig.run(10s);
    return rig.vm("vm").state();
  }
  bool is_told(const std::string& state) const {
    return std::ranges::any_of(rig.events, [&](const api::Event& event) {
      return event.kind() == "vm" && event.state() == state;
    });
  }
};

TEST_F(Restored, ADeathAtRestIsAnnounced) {
  rig.depose();
  rig.hosts.kill_guest(source, "vm");
  restore_without_guests();
  EXPECT_TRUE(becomes(api::Vm::lost));
  rig.run(1s);
  EXPECT_TRUE(is_told("lost"));
}

TEST_F(Restored, ADeathInMidMoveIsAnnounced) {
  move_until(Guest::SPLIT);
  rig.depose();
  rig.hosts.kill_guest(destination, "vm");
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  restore_without_guests();
  EXPECT_TRUE(becomes(api::Vm::lost));
  EXPECT_EQ(rig.cell->migrations({.states = {"lost"}}).size(), 1u);
}

TEST_F(Restored, ADeletedGuestIsOnlyPresumedLostAndHoldsNothingUp) {
  const Store backup = rig.store;
  rig.command("delete_vm: 'vm'");
  rig.run(2s);
  restore(backup);
  EXPECT_TRUE(becomes(api::Vm::presumed_lost));
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  rig.elect();
  rig.run(5s);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::presumed_lost);
  EXPECT_TRUE(is_told("presumed_lost") && !is_told("lost"));
  rig.command("delete_vm: 'vm'");
  EXPECT_TRUE(rig.run_until([&] { return rig.cell->vms().empty(); }, 5s));
}

TEST_F(Restored, ADeathOnAHostThatTheBackupDoesNotGiveItIsALoss) {
  const Store backup = rig.store;
  move_until(Guest::SPLIT);
  rig.finish();
  rig.run(2s);
  rig.depose();
  rig.hosts.kill_guest(destination, "vm");
  restore(backup);
  EXPECT_TRUE(becomes(api::Vm::lost));
}

TEST_F(Restored, ADeletionWaitsForTheHostThatTheGuestMayHaveMovedTo) {
  const Store backup = rig.store;
  move_until(Guest::SPLIT);
  rig.finish();
  rig.run(2s);
  destination.cut = true;
  restore(backup);
  rig.run(5s);
  rig.command("delete_vm: 'vm'");
  for (int term = 0; term < 2; ++term) {
    rig.run(5s);
    ASSERT_EQ(rig.cell->vms().size(), 1u);
    EXPECT_EQ(rig.vm("vm").state(), api::Vm::deleting);
    rig.elect();
  }
  destination.cut = false;
  EXPECT_TRUE(rig.run_until([&] { return rig.cell->vms().empty(); }, 10s));
  EXPECT_TRUE(destination.images.empty());
}

TEST_F(Restored, AGuestThatHasMovedGetsItsLabelsFromItsHost) {
  const auto labels = [&] { return fmt::format("{}", fmt::join(rig.vm("vm").labels(), ",")); };
  const Store backup = rig.store;
  rig.command("label_vm { vm: 'vm' set: 'tier=db' }");
  move_until(Guest::SPLIT);
  rig.finish();
  rig.run(2s);
  destination.cut = true;
  restore(backup);
  rig.run(5s);
  EXPECT_TRUE(rig.command("label_vm { vm: 'vm' set: 'app=a' }").has_error());
  destination.cut = false;
  rig.run(2s);
  EXPECT_EQ(labels(), "tier=db");
  // A label that is newer than the move is in the backup alone.
  rig.command("label_vm { vm: 'vm' set: 'app=a' }");
  rig.run(2s);
  restore(rig.store);
  rig.run(5s);
  EXPECT_EQ(labels(), "app=a,tier=db");
}

// Nothing tells these two guests apart, so neither may be given the other's end.
TEST_F(Restored, AGuestWhoseHostHasRebootedIsPresumedLost) {
  rig.depose();
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  restore(rig.store);
  EXPECT_TRUE(becomes(api::Vm::presumed_lost));
  rig.run(1s);
  EXPECT_TRUE(is_told("presumed_lost"));
  EXPECT_EQ(rig.cell->status().concerns(0).kind(), api::Concern::guest_presumed_lost);
}

TEST_F(Restored, ADeletedGuestWhoseHostIsDeadIsNotCalledLost) {
  const Store backup = rig.store;
  rig.command("delete_vm: 'vm'");
  rig.run(2s);
  rig.hosts.power_off(source);
  restore(backup);
  rig.run(20s);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::presumed_lost);
  EXPECT_FALSE(is_told("lost"));
}

TEST_F(Restored, ALossThatItsHostReportedStaysALoss) {
  rig.hosts.kill_guest(source, "vm");
  EXPECT_EQ(loss_after_a_restore(), api::Vm::lost);
  EXPECT_FALSE(is_told("presumed_lost"));
  EXPECT_EQ(loss_after_a_restore(), api::Vm::lost);
}

TEST_F(Restored, ALossThatThePowerProbeShowedStaysALoss) {
  move_until(Guest::SPLIT);
  rig.hosts.power_off(destination);
  EXPECT_EQ(loss_after_a_restore(), api::Vm::lost);
}

TEST_F(Restored, ALossThatAResyncShowedStaysALoss) {
  rig.depose();
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  rig.elect();
  EXPECT_EQ(loss_after_a_restore(), api::Vm::lost);
}

TEST_F(Restored, ALossOnAnOperatorsWordIsInDoubt) {
  source.cut = true;
  rig.run(10s);
  rig.command("declare_dead { host: 'r0h0' }");
  EXPECT_EQ(loss_after_a_restore(), api::Vm::presumed_lost);
}

TEST_F(Restored, ALossIsInDoubtIfTheGuestMayHaveMovedToAHostThatWasDeclaredDead) {
  rig.depose();
  rig.hosts.power_off(source);
  destination.cut = true;
  rig.elect();
  rig.run(10s);
  rig.command("declare_dead { host: 'r0h1' }");
  EXPECT_EQ(loss_after_a_restore(), api::Vm::presumed_lost);
}

TEST_F(Restored, ALossInTheBackupIsInDoubtOnlyUntilEveryHostIsHeard) {
  rig.hosts.kill_guest(source, "vm");
  ASSERT_TRUE(becomes(api::Vm::lost));
  rig.run(1s);
  record_of(rig.store, "vm")->clear_is_proven();  // as 0.2 and 0.3 wrote it
  destination.cut = true;
  restore(rig.store);
  rig.run(10s);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::presumed_lost);
  destination.cut = false;
  EXPECT_TRUE(becomes(api::Vm::lost));
  rig.run(1s);
  EXPECT_TRUE(is_told("lost"));
  destination.cut = true;
  rig.elect();
  rig.run(10s);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::lost);
}

TEST_F(Restored, AnImageDoesNotConfirmALossThatTheBackupOnlyPresumes) {
  move_until(Guest::FROZEN);
  rig.hosts.power_off(destination);
  ASSERT_TRUE(becomes(api::Vm::lost));
  rig.await("vm", Guest::KEPT);
  rig.run(2s);
  Store backup = rig.store;
  record_of(backup, "vm")->set_vanished(true);
  rig.hosts["r0h2"].cut = true;
  restore(backup);
  rig.run(10s);
  rig.command("delete_vm: 'vm'");
  rig.run(10s);
  EXPECT_EQ(rig.cell->vms().size(), 1u);
  rig.hosts["r0h2"].cut = false;
  EXPECT_TRUE(rig.run_until([&] { return rig.cell->vms().empty(); }, 30s));
}

TEST_F(Restored, AHostThatRemembersADeletionPreventsAFalseLoss) {
  wire::Past::End& end = *destination.past.add_ends();
  end.set_vm(rig.vm("vm").uid());
  end.set_generation(2);
  end.set_deleted(true);
  rig.depose();
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  restore(rig.store);
  EXPECT_TRUE(becomes(api::Vm::presumed_lost));
  rig.elect();
  rig.run(5s);
  EXPECT_FALSE(is_told("lost"));
}

TEST_F(Verdicts, AHostsMemoryOfADeletionHidesNoLossUnlessTheStoreWasRestored) {
  wire::Past::End& end = *destination.past.add_ends();
  end.set_vm(rig.vm("vm").uid());
  end.set_generation(2);
  end.set_deleted(true);
  rig.depose();
  rig.hosts.power_off(source);
  rig.elect();
  EXPECT_TRUE(becomes(api::Vm::lost));
}

TEST_F(VerdictsWithoutProbe, AHostThatOnlyTheStoreCallsDeadIsNotTakenForEmpty) {
  move_until(Guest::FROZEN);
  destination.cut = true;
  rig.run(1s);
  rig.depose();
  std::erase_if(rig.store, [](const auto& entry) { return !entry.first.starts_with("host/"); });
  rig.store.at("host/r0h1").mutable_host()->set_declared_dead(true);
  rig.elect();
  rig.submit("hosts: 'r0h1'", "evacuation");
  rig.run(120s);
  EXPECT_NE(rig.job("evacuation").state(), api::Job::completed);
}

TEST_F(Verdicts, ASilentHostIsShownWithItsRecordedGuestsAndLabels) {
  source.self.add_labels("disk=ssd");
  rig.run(1s);
  source.cut = true;
  rig.elect();
  rig.submit("hosts: 'all' selector: 'disk=ssd'");
  EXPECT_EQ(rig.host("r0h0").vms(), 1u);
  EXPECT_EQ(rig.host("r0h0").used_mib(), 1024u);
  EXPECT_EQ(rig.job().hosts().total(), 1u);
}

TEST_F(VerdictsWithoutProbe, AnEmptyHostThatIsNoLongerListedIsNeitherAwaitedNorShown) {
  rig.hosts_file.pop_back();
  rig.hosts.power_off(rig.hosts["r0h2"]);
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  rig.elect();
  EXPECT_TRUE(becomes(api::Vm::lost, 5s));
  EXPECT_EQ(rig.cell->hosts().size(), 2u);
  EXPECT_EQ(rig.cell->status().hosts().at("total"), 2u);
  rig.submit("hosts: 'all'");
  EXPECT_EQ(rig.job().hosts().total(), 2u);
}

TEST_F(VerdictsWithoutProbe, TakingAnUnheardHostOutOfTheFileDoesNotShowThatItIsEmpty) {
  source.cut = true;
  rig.store.clear();
  rig.elect();
  rig.submit("hosts: 'r0h0'");
  rig.hosts_file.erase(rig.hosts_file.begin());
  rig.cell->set_hosts(rig.hosts_file);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
}

TEST_F(Verdicts, ACancelDoesNotReopenAHostThatThisLeaderHasNotHeard) {
  rig.submit("hosts: 'r0h0'", "first");
  rig.finish("first");
  rig.run(1s);
  ASSERT_TRUE(rig.host("r0h0").safe_to_reboot());
  source.cut = true;
  rig.elect();
  rig.submit("hosts: 'r0h0'");
  rig.command("cancel_job: 'job'");
  rig.finish();
  source.cut = false;
  rig.run(5s);
  EXPECT_TRUE(rig.host("r0h0").safe_to_reboot());
}

TEST_F(Verdicts, ANameThatIsAnotherGuestsIdMeansBoth) {
  const std::string uid = rig.vm("vm").uid();
  Guest& image = destination.images["false"].guest = source.images.at("vm").guest;
  image.mutable_spec()->set_vm("false");
  image.mutable_spec()->set_name(uid);
  rig.run(1s);
  EXPECT_EQ(rig.cell->vms({.vm = uid}).size(), 2u);
}

TEST_F(Verdicts, OnlyTheSameRequestToCreateIsARepeat) {
  const auto create = [&](const std::string& more) {
    return rig.command("create_vm { id: 'vm' memory_mib: 1024 " + more + " }").has_vm();
  };
  rig.elect();
  EXPECT_TRUE(create("host: 'r0h0'"));
  EXPECT_FALSE(create("host: 'r0h1'"));
  EXPECT_FALSE(create("host: 'r0h0' workload: '{}'"));
}

TEST(Deletions, OnlyTheLatestAreRemembered) {
  Rig rig(1, 1, 2048, {.deletions_kept = 2});
  std::vector<std::string> keys;
  for (const std::string name : {"a", "b", "c"}) {
    rig.create(name, "r0h0", 1);
    keys.push_back("deletion/" + rig.command("delete_vm: '" + name + "'").vm().uid());
    rig.run(1s);
  }
  EXPECT_FALSE(rig.store.contains(keys[0]));
  EXPECT_TRUE(rig.store.contains(keys[1]) && rig.store.contains(keys[2]));
}

// The simulator's seed 915750289, at cd5ff09e.
TEST_F(Verdicts, AGuestIsLostThoughItsMoveWasAbortedJustAsItsDestinationWasToBeCalled) {
  source.cut = true;  // its orders wait
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h1'");
  rig.run(300ms);
  rig.cell->handle_report(rig.hosts.report(source), rig.now);
  for (const auto& [host, orders] : rig.cell->poll(rig.now += 600ms).orders) {
    rig.hosts.obey(rig.hosts[host.value], orders);
  }
  ASSERT_TRUE(source.images.at("vm").outbound);
  destination.self.set_cordoned(true);
  for (ModelHosts::Host* host : {&source, &destination}) {
    rig.cell->handle_report(rig.hosts.report(*host), rig.now);
  }
  rig.hosts.kill_guest(source, "vm");
  rig.step();
  source.cut = false;
  EXPECT_TRUE(becomes(api::Vm::lost, 5s));
}

// The simulator's seed 680712450, at 96d69d5.
TEST_F(Verdicts, ACreationHasNotFailedWhileItsOrderMayStillBeOnItsWay) {
  destination.cut = true;  // its orders wait
  const api::Vm vm = rig.command("create_vm { id: 'new' host: 'r0h1' memory_mib: 1 }").vm();
  const auto next_orders = [&] {
    rig.cell->handle_report(rig.hosts.report(destination), rig.now);
    for (const auto& [host, orders] : rig.cell->poll(rig.now += 600ms).orders) {
      if (host.value == "r0h1") return orders;
    }
    return wire::Orders();
  };
  wire::Report refusal = rig.hosts.report(destination);
  refusal.set_orders_sequence(next_orders().sequence());
  const wire::Orders repeated = next_orders();
  ASSERT_EQ(repeated.create_size(), 1);
  wire::Outcome& outcome = *refusal.add_outcomes();
  outcome.set_result(wire::Outcome::DIED);
  outcome.set_vm(vm.uid());
  outcome.set_generation(1);
  rig.cell->handle_report(refusal, rig.now);
  EXPECT_EQ(rig.vm("new").state(), api::Vm::creating);

  rig.hosts.obey(destination, repeated);  // its agent has restarted, and forgotten the refusal
  destination.cut = false;
  rig.run(1s);
  EXPECT_EQ(rig.vm("new").state(), api::Vm::running);
  EXPECT_EQ(std::ranges::count(rig.events, "failed", &api::Event::state), 0);
}

TEST_F(Verdicts, ALaterMoveProvesToACutSourceThatItsOwnCompleted) {
  move_until(Guest::SPLIT);
  rig.await("vm", Guest::RUNNING);
  source.cut = true;
  rig.finish();
  rig.submit("kind: migrate vm: 'vm' destination: 'r0h2'", "onward");
  rig.finish("onward");
  rig.run(1s);
  rig.hosts.power_off(destination);
  rig.hosts.power_on(destination);
  rig.store.clear();
  rig.elect();
  source.cut = false;
  EXPECT_FALSE(becomes(api::Vm::lost, 100s));
  EXPECT_TRUE(source.images.empty());
}

TEST_F(Verdicts, ANewLeaderKnowsOfAHandoverThoughBothHostsAreSilent) {
  move_until(Guest::SPLIT);
  rig.hosts.pages_per_step = 0;
  rig.run(1s);
  source.cut = destination.cut = true;
  rig.elect();
  rig.run(10s);
  const api::Migration move = rig.cell->migrations().at(0);
  EXPECT_EQ(move.state(), api::Migration::paused);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::unknown);
  EXPECT_TRUE(rig.command("abort_migration: '" + move.id() + "'").has_error());
}

TEST_F(Verdicts, AVerificationWaitsForAGuestWhoseSourceReportedTheEndFirst) {
  move_until(Guest::SPLIT);
  rig.hosts.pages_per_step = 0;
  rig.run(1s);
  wire::Report report = rig.hosts.report(source);
  wire::Outcome& completed = *report.add_outcomes();
  *completed.mutable_migration() = report.migrations(0).spec();
  report.clear_migrations();
  report.clear_guests();
  source.cut = destination.cut = true;  // the destination's report is late
  rig.cell->handle_report(report, rig.now);
  ASSERT_EQ(rig.vm("vm").state(), api::Vm::running);
  rig.command("verify_vm: 'vm'");
  rig.run(1s);
  EXPECT_EQ(rig.vm("vm").verification().result(), api::Verification::pending);
}

TEST_F(Verdicts, AnOrphanIsNotLostOnAReportOlderThanItsCompletion) {
  move_until(Guest::SPLIT);
  rig.hosts.pages_per_step = 0;
  rig.run(1s);
  source.cut = destination.cut = true;
  wire::Report orphaned = rig.hosts.report(destination);
  orphaned.mutable_guests(0)->set_state(Guest::ORPHANED);
  orphaned.clear_migrations();
  rig.cell->handle_report(orphaned, rig.now);
  wire::Report freed = rig.hosts.report(source);
  *freed.add_outcomes()->mutable_migration() = freed.migrations(0).spec();
  freed.clear_migrations();
  freed.clear_guests();
  rig.cell->handle_report(freed, rig.now);
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::unknown);
}

TEST_F(Verdicts, AFrozenImageWithAnOrphanedReceiverIsNotPresumedLost) {
  rig.hosts["r0h2"].cut = true;  // so that the resync never ends
  rig.store.clear();
  source.images.at("vm").guest.set_state(Guest::FROZEN);
  Guest& orphan = destination.images["vm"].guest = source.images.at("vm").guest;
  orphan.set_state(Guest::ORPHANED);
  orphan.set_generation(2);
  rig.elect();
  EXPECT_FALSE(becomes(api::Vm::presumed_lost, 100s));
}

// The simulator's seed 3900909301.
TEST_F(Verdicts, AnOrphanOfAMoveThatItsSourceAbortedGoesThoughTheGuestHasEnded) {
  move_until(Guest::INCOMING);
  Guest orphan = destination.images.at("vm").guest;
  orphan.set_state(Guest::ORPHANED);
  orphan.set_arrived_by(destination.images.at("vm").inbound->spec().id());
  wire::Orders orders;
  orders.set_term(source.self.highest_term());
  orders.set_incarnation(source.self.incarnation());
  orders.set_sequence(source.self.orders_sequence());
  orders.add_verdicts()->set_migration(orphan.arrived_by());
  rig.hosts.obey(source, orders);
  rig.hosts.kill_guest(source, "vm");
  ASSERT_TRUE(becomes(api::Vm::lost));
  ASSERT_EQ(rig.cell->migrations().at(0).state(), api::Migration::aborted);

  destination.images.clear();
  rig.run(2s);
  wire::Report report = rig.hosts.report(destination);
  *report.add_guests() = orphan;
  rig.cell->handle_report(report, rig.now);
  EXPECT_TRUE(std::ranges::any_of(rig.cell->poll(rig.now).orders, [](const auto& entry) {
    return std::ranges::count(entry.second.verdicts(), wire::Orders::Verdict::SUPERSEDED,
                              &wire::Orders::Verdict::kind) > 0;
  }));
}

// The source took the guest back from r0h1 and sent it to r0h2, but no record shows that.
class ForgottenOrphan : public Verdicts {
 protected:
  ForgottenOrphan() {
    rig.submit("kind: migrate vm: 'vm' destination: 'r0h2'");
    rig.finish();
    source.cut = true;
    rig.run(5s);
  }

  bool is_superseded() {
    wire::Report report = rig.hosts.report(destination);
    Guest& orphan = *report.add_guests() = rig.hosts["r0h2"].images.at("vm").guest;
    orphan.set_state(Guest::ORPHANED);
    orphan.set_arrived_by("refused");
    wire::MigrationSpec& move = *report.add_orphans()->mutable_spec();
    move.set_id("refused");
    move.set_source("r0h0");
    rig.cell->handle_report(report, rig.now);
    return std::ranges::any_of(rig.cell->poll(rig.now).orders, [](const auto& entry) {
      const auto& verdicts = entry.second.verdicts();
      return !verdicts.empty() && verdicts[0].kind() == wire::Orders::Verdict::SUPERSEDED;
    });
  }
};

TEST_F(ForgottenOrphan, IsSupersededOnceItsSourceHasNoPower) {
  rig.hosts.power_off(source);
  rig.run(5s);
  EXPECT_TRUE(is_superseded());
}

TEST_F(ForgottenOrphan, WaitsForAnOperatorIfItsSourceIsOnlyDeclaredDead) {
  rig.command("declare_dead { host: 'r0h0' }");
  destination.self.set_cordoned(true);  // a host in service gives no reason
  rig.run(1s);
  EXPECT_FALSE(is_superseded());
  EXPECT_NE(rig.host("r0h1").reason().find("ferry vm settle"), std::string::npos);
  rig.command("settle_vm { vm: 'vm' host: 'r0h2' }");
  EXPECT_TRUE(is_superseded());
}

TEST_F(Verdicts, AThirdHostsClaimFreesNoImage) {
  move_until(Guest::SPLIT);
  wire::Report lie = rig.hosts.report(rig.hosts["r0h2"]);
  Guest& claim = *lie.add_guests();
  claim.mutable_spec()->set_vm(rig.vm("vm").uid());
  claim.set_generation(9);
  claim.set_state(Guest::RUNNING);
  rig.cell->handle_report(lie, rig.now);
  EXPECT_NE(rig.vm("vm").host(), "r0h2");
  EXPECT_EQ(rig.vm("vm").state(), api::Vm::migrating);
}

TEST_F(Verdicts, AMoveThatOneHostTellsOfOnlyAfterItsFirstReportIsNotShownAsCompleted) {
  move_until(Guest::SPLIT);
  rig.finish();
  rig.run(2s);
  wire::Report lie = rig.hosts.report(destination);
  wire::MigrationReport& side = *lie.add_migrations();
  side.set_role(wire::DESTINATION);
  side.set_state(wire::FINISHING);
  side.set_committed(true);
  wire::MigrationSpec& spec = *side.mutable_spec();
  spec.set_id("invented");
  *spec.mutable_vm() = lie.guests(0).spec();
  spec.set_generation(1);
  spec.set_source("r0h2");
  spec.set_destination(lie.host());
  rig.cell->handle_report(lie, rig.now);
  rig.step();
  EXPECT_EQ(std::ranges::count(rig.events, "invented", &api::Event::migration), 0);
}

// The job would take the guest's first real generation for the move that it was to make.
TEST_F(Verdicts, AGuestOfUnknownGenerationIsNotYetGivenAJob) {
  wire::Report report = rig.hosts.report(rig.hosts["r0h2"]);
  Guest& found = *report.add_guests();
  found.mutable_spec()->set_vm("found");
  found.set_state(Guest::BOOTING);
  rig.cell->handle_report(report, rig.now);
  EXPECT_EQ(rig.submit("kind: migrate vm: 'found'").error().code(), api::Reply::Error::unavailable);
}

TEST_F(Verdicts, AnOldStoreNeitherLosesNorCopiesAGuestThatMovedToASilentHost) {
  Store old = rig.store;
  record_of(old, "vm")->set_life(records::Vm::CREATING);
  move_until(Guest::SPLIT);
  rig.finish();
  rig.run(1s);
  rig.hosts.power_off(source);
  rig.hosts.power_on(source);
  destination.cut = true;
  rig.store = old;
  rig.elect();
  EXPECT_FALSE(becomes(api::Vm::failed, 200s));
  destination.cut = false;
  EXPECT_TRUE(becomes(api::Vm::running));
  EXPECT_EQ(rig.hosts.creations.at("vm"), 1);
}

// All that the new store hears of the guest is a frozen image, whose destination has nothing.
class VerdictsOnAForgottenHost : public Verdicts {
 protected:
  VerdictsOnAForgottenHost() {
    rig.run(2s);
    move_until(Guest::SPLIT);
    rig.await("vm", Guest::RUNNING);
    source.cut = true;
    rig.finish();
    rig.submit("kind: migrate vm: 'vm' destination: 'r0h2'", "onward");
    rig.finish("onward");
    rig.run(1s);
    rig.hosts.power_off(destination);
    rig.hosts.power_on(destination);
    third.cut = true;
    rig.store.clear();
    rig.elect();
    source.cut = false;
  }

  ModelHosts::Host& third = rig.hosts["r0h2"];
};

TEST_F(VerdictsOnAForgottenHost, ItsSilenceLosesNothingHoweverLong) {
  EXPECT_FALSE(becomes(api::Vm::lost, 600s));
  rig.elect();
  EXPECT_FALSE(becomes(api::Vm::lost, 600s));
  third.cut = false;
  EXPECT_TRUE(becomes(api::Vm::running));
}

TEST_F(VerdictsOnAForgottenHost, ItsDeathIsStillFoundOut) {
  rig.hosts.power_off(third);
  EXPECT_TRUE(becomes(api::Vm::lost, 100s));
}

TEST_F(Verdicts, AStoredDeletionDestroysNothing) {
  record_of(rig.store, "vm")->set_life(records::Vm::DELETING);
  rig.elect();
  EXPECT_TRUE(becomes(api::Vm::running));
}

TEST_F(Verdicts, ADeathThatNoDiskRemembersIsFoundByTheResync) {
  rig.depose();
  rig.hosts.kill_guest(source, "vm");
  source.self.clear_outcomes();
  rig.elect();
  EXPECT_TRUE(becomes(api::Vm::lost));
}

TEST_F(Verdicts, AHigherTermEndsTheLeadership) {
  source.self.set_highest_term(9);
  rig.cell->handle_report(rig.hosts.report(source), rig.now);
  EXPECT_EQ(rig.cell->poll(rig.now).superseded_by, Term(9));
}

}  // namespace
}  // namespace ferry::fleet::testing
