#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"
#include "wire/census.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

constexpr const char* kMachine = R"(machine {needs: "the bridge 'br0'"})";

class RealVms : public ::testing::Test {
 protected:
  RealVms() { offer("r0h0"); }

  wire::Hypervisor& offer(const std::string& host) {
    wire::Hypervisor& hypervisor = *rig.hosts[host].self.mutable_hypervisor();
    rig.hosts[host].self.mutable_census();
    hypervisor.set_qemu_version("7.2.19");
    hypervisor.add_offers("the bridge 'br0'");
    rig.run(1s);
    return hypervisor;
  }

  api::Reply create(const std::string& more) {
    return rig.command(R"(create_vm {id: "web" memory_mib: 1024 )" + more + "}");
  }

  Rig rig{1, 4, 2048, {.default_mode = wire::HYBRID}};
};

TEST_F(RealVms, OneIsCreatedWhereItCanRunAndOnlyOnce) {
  const api::Vm made = create(kMachine).vm();
  EXPECT_EQ(made.host(), "r0h0");
  rig.run(1s);
  rig.elect();
  rig.run(2s);
  EXPECT_EQ(create(kMachine).vm().uid(), made.uid());
  EXPECT_EQ(create("machine {}").error().code(), api::Reply::Error::conflict);
}

TEST_F(RealVms, ADomainThatIsBeingEnrolledCountsOnce) {
  for (const char* name : {"web", "db"}) {
    wire::Census::Domain& domain = *rig.hosts["r0h0"].self.mutable_census()->add_domains();
    domain.set_name(name);
    domain.set_pages(1024 * kMiB / kPageBytes);
  }
  rig.run(2s);
  ASSERT_FALSE(create(R"(host: "r0h0" machine {})").has_error());
  const api::Reply second =
      rig.command(R"(create_vm {id: "db" memory_mib: 1024 host: "r0h0" machine {}})");
  EXPECT_EQ(second.error().message(), "");
}

TEST_F(RealVms, OneThatNoHostCanRunIsRefusedWithTheReason) {
  EXPECT_THAT(create(R"(machine {needs: "the bridge 'br1'"})").error().message(),
              HasSubstr("does not offer the bridge 'br1'"));
}

TEST_F(RealVms, AJobSaysWhyHostsCannotRunOneAndCarriesOnWhenOneCan) {
  offer("r0h1").clear_offers();
  rig.create("web", "r0h0", 1024, kMachine);
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  rig.run(1s);
  EXPECT_EQ(rig.job().waiting(0).reason(),
            "no host with room can take it (r0h1: the host does not offer the bridge 'br0'; "
            "r0h2 and 1 more: the host is not set up for real VMs)");
  offer("r0h3");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.vm("web").host(), "r0h3");
}

TEST_F(RealVms, OneIsCreatedAwayFromANamesake) {
  offer("r0h1");
  wire::Census::Identity& old = *rig.hosts["r0h0"].self.mutable_census()->add_identities();
  old.set_name("web");
  old.set_uuid("0d");
  rig.run(2s);
  EXPECT_EQ(create(kMachine).vm().host(), "r0h1");
}

TEST_F(RealVms, AHostThatKeepsANamesakeIsNotChosenUntilThatIsGone) {
  const auto list = [&](const std::string& host, const std::string& uuid) {
    wire::Census& census = *rig.hosts[host].self.mutable_census();
    census.clear_identities();
    census.add_identities()->set_name("web");
    census.mutable_identities(0)->set_uuid(uuid);
    rig.run(2s);
  };
  offer("r0h1");
  list("r0h1", "0d");
  rig.create("web", "r0h0", 1024, kMachine);
  list("r0h0", "0e");
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  rig.run(1s);
  EXPECT_THAT(rig.job().waiting(0).reason(), HasSubstr("r0h1 has another domain called web"));
  list("r0h1", "0e");  // an old definition of the VM itself gives way
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(RealVms, OneThatIsRewiredGoesWhereItsNewBridgeIs) {
  offer("r0h1").set_offers(0, "the bridge 'br1'");
  rig.create("web", "r0h0", 1024, kMachine);
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  rig.run(1s);
  EXPECT_THAT(rig.job().waiting(0).reason(), HasSubstr("does not offer the bridge 'br0'"));
  rig.hosts["r0h0"].images.at("web").guest.mutable_condition()->set_bridges("br1");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.vm("web").host(), "r0h1");
}

TEST_F(RealVms, ModelsLeaveTheOnlyFitHostToARealVm) {
  offer("r0h1");
  rig.create("filler", "r0h1", 1024);
  rig.create("other", "r0h2", 1024);
  rig.create("third", "r0h3", 1024);
  rig.create("model", "r0h0", 1024, "priority: 5");
  rig.create("web", "r0h0", 1024, kMachine);
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(RealVms, ADestinationIsSentOnlySoMuchXmlUntilItAnswers) {
  offer("r0h1");
  for (int vm = 0; vm < 12; ++vm) rig.create("vm" + std::to_string(vm), "r0h0", 16, kMachine);
  rig.hosts["r0h0"].lags = true;
  rig.submit(R"(kind: evacuate hosts: "r0h0" max_per_host: 20 fill: true)");
  ASSERT_TRUE(rig.run_until([&] { return rig.cell->migrations().size() == 12; }));
  for (const api::Migration& move : rig.cell->migrations()) {
    rig.cell->handle_approval(MigrationId(move.id()), "", rig.now, std::string(kMiB, 'x'));
  }
  rig.hosts.lanes_are_cut = true;  // or moves would end, and so make room
  std::swap(rig.hosts["r0h0"].lags, rig.hosts["r0h1"].lags);
  rig.run(1s);
  EXPECT_EQ(rig.hosts["r0h1"].images.size(), 8);
  rig.hosts["r0h1"].lags = rig.hosts.lanes_are_cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.cell->migrations().size(), 12);
}

TEST_F(RealVms, HybridModeIsRefusedWhereWritesCannotBeTracked) {
  offer("r0h1");
  rig.hosts["r0h0"].self.mutable_hypervisor()->set_no_hybrid("its kernel is too old");
  rig.create("web", "r0h0", 1024, kMachine);
  rig.submit(R"(kind: evacuate hosts: "r0h0" mode: hybrid)");
  EXPECT_THAT(rig.finish().reason(), HasSubstr("in hybrid mode: its kernel is too old"));
  EXPECT_TRUE(rig.cell->migrations().empty());
}

TEST_F(RealVms, AMoveThatNamesNoModeIsPurePostcopyWhereWritesCannotBeTracked) {
  offer("r0h1");
  rig.hosts["r0h0"].self.mutable_hypervisor()->set_no_hybrid("its kernel is too old");
  rig.create("web", "r0h0", 1024, kMachine);
  rig.create("model", "r0h0", 1024);
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  ASSERT_EQ(rig.cell->migrations().size(), 2);
  for (const api::Migration& move : rig.cell->migrations()) {
    EXPECT_EQ(move.mode(), move.vm() == "web" ? api::postcopy : api::hybrid);
    EXPECT_EQ(move.why_not_hybrid(), move.vm() == "web" ? "its kernel is too old" : "");
  }
}

TEST_F(RealVms, UnderKvmOnlyOneThatIsKnownToRunNoVmsMovesInHybridMode) {
  for (const char* host : {"r0h0", "r0h1"}) offer(host).add_offers("the domain type 'kvm'");
  rig.run(1s);
  for (const char* name : {"plain", "nests", "silent"}) {
    rig.create(name, "r0h0", 512, R"(machine {needs: "the domain type 'kvm'"})");
  }
  rig.hosts["r0h0"].images.at("plain").guest.mutable_condition()->set_may_run_vms(false);
  rig.hosts["r0h0"].images.at("nests").guest.mutable_condition()->set_may_run_vms(true);
  rig.run(1s);
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  ASSERT_EQ(rig.cell->migrations().size(), 3);
  for (const api::Migration& move : rig.cell->migrations()) {
    EXPECT_EQ(move.mode(), move.vm() == "plain" ? api::hybrid : api::postcopy);
    EXPECT_THAT(move.why_not_hybrid(), HasSubstr(move.vm() == "plain" ? "" : "vmx or svm"));
  }
}

// An older agent or ferry-qemu says nothing of QEMU's log, as for "silent".
TEST_F(RealVms, OneThatWasEnrolledAsItRanDecidesItsOwnModeOnAnyHost) {
  offer("r0h1");
  offer("r0h0").set_no_hybrid("its kernel is too old");
  rig.run(1s);
  const auto condition = [&](const char* name) {
    return rig.hosts["r0h0"].images.at(name).guest.mutable_condition();
  };
  for (const char* name : {"able", "unable", "silent"}) {
    rig.create(name, "r0h0", 512, kMachine);
    condition(name)->set_foreign_ram(true);
  }
  condition("able")->set_no_hybrid("");
  condition("unable")->set_no_hybrid("its log misses writes");
  rig.run(1s);
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  ASSERT_EQ(rig.cell->migrations().size(), 3);
  for (const api::Migration& move : rig.cell->migrations()) {
    EXPECT_EQ(move.mode(), move.vm() == "able" ? api::hybrid : api::postcopy);
    if (move.vm() == "able") continue;
    EXPECT_THAT(move.why_not_hybrid(),
                HasSubstr(move.vm() == "unable" ? "misses writes" : "enrolled as it ran"));
  }
}

TEST_F(RealVms, AnEnrolmentIsOnlyPresumedLostUntilItsDomainHasCome) {
  ModelHosts::Host& host = rig.hosts["r0h0"];
  for (const char* name : {"waits", "came"}) {
    rig.create(name, "r0h0", 512, kMachine);
    rig.run(1s);
    host.images.at(name).guest.mutable_condition()->set_awaits_domain(true);
  }
  rig.run(3s);
  host.images.at("came").guest.clear_condition();
  rig.run(3s);
  rig.hosts.power_off(host);
  rig.elect();
  rig.run(2s);
  rig.hosts.power_on(host);
  ASSERT_TRUE(rig.run_until([&] { return rig.vm("came").state() == api::Vm::lost; }));
  EXPECT_EQ(rig.vm("waits").state(), api::Vm::presumed_lost);
  rig.run(2s);
  rig.elect();
  rig.run(5s);
  EXPECT_EQ(rig.vm("waits").state(), api::Vm::presumed_lost);
  EXPECT_THAT(rig.vm("waits").reason(), HasSubstr("enrol it again"));
}

TEST_F(RealVms, OneThatShutsDownIsNoLossAndHoldsUpNoJob) {
  rig.create("web", "r0h0", 1024, kMachine);
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  ModelHosts::Host& host = rig.hosts["r0h0"];
  rig.hosts.kill_guest(host, "web");
  host.self.mutable_outcomes(0)->set_shut_down(true);
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::completed);
  EXPECT_EQ(job.vms().lost(), 0);
  rig.elect();
  rig.run(2s);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
}

TEST_F(RealVms, AShutdownThatHasBeenShownOutlastsItsHostsPowerCut) {
  rig.create("web", "r0h0", 1024, kMachine);
  ModelHosts::Host& host = rig.hosts["r0h0"];
  host.images.at("web").guest.mutable_condition()->set_trouble(wire::GuestCondition::SHUT_DOWN);
  rig.run(2s);
  ASSERT_EQ(rig.vm("web").state(), api::Vm::shut_down);
  rig.hosts.power_off(host);
  rig.hosts.power_on(host);
  rig.run(10s);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
  rig.elect();
  rig.run(10s);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
}

TEST_F(RealVms, OneThatRunsAgainAfterItsShutdownIsEnrolledAsTheSameGuest) {
  const std::string uid = create(kMachine).vm().uid();
  rig.run(1s);
  ModelHosts::Host& host = rig.hosts["r0h0"];
  const wire::VmSpec spec = host.images.at("web").guest.spec();
  rig.hosts.kill_guest(host, "web");
  host.self.mutable_outcomes(0)->set_shut_down(true);
  wire::Census::Domain& domain = *host.self.mutable_census()->add_domains();
  domain.set_name("web");
  domain.set_pages(spec.pages());
  domain.set_outline(spec.SerializeAsString());
  rig.run(2s);
  const api::Reply reply =
      create("machine {} host: 'r0h0' workload: '" + wire::running_domain_workload(false) + "'");
  EXPECT_EQ(reply.vm().uid(), uid) << reply.error().message();
  host.self.mutable_census()->Clear();
  rig.run(2s);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::running);
}

TEST_F(RealVms, OneWhoseDomainRunsElsewhereAsItsHostDiesIsOnlyPresumedLost) {
  const auto identify = [&](const char* host, const char* name, const char* uuid) {
    wire::Census::Identity& domain = *rig.hosts[host].self.mutable_census()->add_identities();
    domain.set_name(name);
    domain.set_uuid(uuid);
  };
  for (const char* name : {"web", "db", "booted"}) {
    rig.create(name, "r0h0", 512, kMachine);
    identify("r0h0", name, name);
    wire::Census::Domain& domain = *rig.hosts["r0h1"].self.mutable_census()->add_domains();
    domain.set_name(name);
    domain.set_has_migrated_in(domain.name() != "booted");
  }
  identify("r0h1", "web", "web");
  identify("r0h1", "booted", "booted");
  identify("r0h1", "db", "a namesake's");
  rig.run(2s);
  rig.hosts.power_off(rig.hosts["r0h0"]);
  rig.hosts.power_on(rig.hosts["r0h0"]);
  rig.hosts["r0h0"].self.mutable_census()->Clear();
  for (int leaders = 0; leaders < 2; ++leaders) {
    rig.run(10s);
    EXPECT_EQ(rig.vm("web").state(), api::Vm::presumed_lost);
    EXPECT_EQ(rig.vm("db").state(), api::Vm::lost);
    EXPECT_EQ(rig.vm("booted").state(), api::Vm::lost);
    rig.elect();
  }
}

TEST_F(RealVms, AShutdownThatTheStoreHasForgottenIsNoLoss) {
  rig.create("web", "r0h0", 512, kMachine);
  rig.run(1s);
  const Store old_disks = rig.store;
  ModelHosts::Host& host = rig.hosts["r0h0"];
  wire::Past::End& end = *host.past.add_ends();
  end.set_vm(rig.vm("web").uid());
  end.set_generation(1);
  end.set_shut_down(true);
  rig.hosts.kill_guest(host, "web");
  host.self.mutable_outcomes(0)->set_shut_down(true);
  rig.run(2s);
  rig.store = old_disks;
  rig.elect();
  rig.run(10s);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
}

// The VM moves from r0h0 to r0h1, and shuts down there. Then the store forgets both.
class ForgottenMove : public RealVms {
 protected:
  ForgottenMove() {
    offer("r0h1");
    rig.create("web", "r0h0", 512, kMachine);
    rig.run(1s);
    const Store old_disks = rig.store;
    rig.submit(R"(kind: evacuate hosts: "r0h0")");
    rig.finish();
    ModelHosts::Host& host = rig.hosts["r0h1"];
    wire::Past::End& end = *host.past.add_ends();
    end.set_vm(rig.vm("web").uid());
    end.set_generation(2);
    end.set_shut_down(true);
    end.set_arrived_by(host.images.at("web").guest.arrived_by());
    rig.hosts.kill_guest(host, "web");
    host.self.mutable_outcomes()->rbegin()->set_shut_down(true);
    rig.run(2s);
    rig.store = old_disks;
  }

  api::Vm relearn() {
    rig.elect();
    rig.run(10s);
    return rig.vm("web");
  }
};

TEST_F(ForgottenMove, IsNoLossAndTheVmCanStartAgain) {
  const api::Vm vm = relearn();
  EXPECT_EQ(vm.state(), api::Vm::shut_down);
  EXPECT_EQ(vm.host(), "r0h1");
  EXPECT_EQ(relearn().state(), api::Vm::shut_down);
  EXPECT_FALSE(create(std::string(kMachine) + " uid: '" + vm.uid() + "'").has_error());
  rig.run(2s);
  EXPECT_EQ(relearn().state(), api::Vm::running);
}

TEST_F(ForgottenMove, IsNoLossAfterARestore) {
  ++rig.store_id;
  EXPECT_EQ(relearn().state(), api::Vm::shut_down);
}

TEST_F(ForgottenMove, IsNotBelievedOfAHostThatNoLeaderSentItTo) {
  rig.hosts["r0h1"].past.mutable_ends(0)->set_arrived_by("m-0");
  EXPECT_EQ(relearn().state(), api::Vm::lost);
}

// It was also started again, and the store has forgotten that too.
class ForgottenStart : public ForgottenMove, public ::testing::WithParamInterface<bool> {
 protected:
  ForgottenStart() {
    const Store old_disks = rig.store;
    offer("r0h2");
    create(std::string(kMachine) + " uid: '" + rig.vm("web").uid() + "' host: 'r0h2'");
    rig.run(2s);
    rig.store = old_disks;
    rig.store_id += GetParam();
  }
};

TEST_P(ForgottenStart, IsNotCalledOffOrStartedTwiceWhileItsHostIsUnheard) {
  rig.hosts["r0h2"].cut = true;
  for (int leaders = 0; leaders < 2; ++leaders) {
    const api::Vm vm = relearn();
    EXPECT_NE(vm.state(), api::Vm::shut_down);
    create(std::string(kMachine) + " uid: '" + vm.uid() + "' host: 'r0h1'");
    rig.run(2s);
    EXPECT_EQ(rig.hosts.running_copies("web"), 1);
  }
  rig.hosts["r0h2"].cut = false;
  rig.run(10s);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::running);
}

TEST_P(ForgottenStart, ThatDiedIsLostWhicheverHostIsHeardLast) {
  const Store old_disks = rig.store;
  ModelHosts::Host& host = rig.hosts["r0h2"];
  wire::Past::End& end = *host.past.add_ends();
  end.set_vm(rig.vm("web").uid());
  end.set_generation(host.images.at("web").guest.generation());
  rig.hosts.kill_guest(host, "web");
  rig.run(2s);
  for (const char* last : {"r0h1", "r0h2"}) {
    rig.store = old_disks;
    rig.hosts[last].cut = true;
    relearn();
    rig.hosts[last].cut = false;
    rig.run(10s);
    EXPECT_EQ(rig.vm("web").state(), api::Vm::lost) << last;
  }
}

INSTANTIATE_TEST_SUITE_P(OldDisksOrRestore, ForgottenStart, ::testing::Bool());

class StoppedVm : public RealVms {
 protected:
  StoppedVm() {
    offer("r0h1");
    rig.create("web", "r0h0", 512, std::string(kMachine) + " labels: 'tier=front'");
    rig.run(1s);
    rig.hosts.kill_guest(rig.hosts["r0h0"], "web");
    rig.hosts["r0h0"].self.mutable_outcomes(0)->set_shut_down(true);
    shutdown = rig.hosts["r0h0"].self.outcomes(0);
    rig.run(1s);
    uid = rig.vm("web").uid();
  }

  api::Reply start_on(const std::string& host) {
    return create(std::string(kMachine) + " uid: '" + uid + "' host: '" + host + "'");
  }
  bool becomes(api::Vm::State state) {
    return rig.run_until([&] { return rig.vm("web").state() == state; });
  }

  std::string uid;
  wire::Outcome shutdown;
};

TEST_F(StoppedVm, StartsAgainOnlyOnceAndOnlyByItsUid) {
  EXPECT_EQ(create(kMachine).error().code(), api::Reply::Error::conflict);
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(start_on("r0h1").vm().uid(), uid);
  EXPECT_EQ(start_on("r0h0").error().code(), api::Reply::Error::conflict);
  ASSERT_TRUE(becomes(api::Vm::running));
  EXPECT_EQ(rig.hosts.running_copies("web"), 1);
  rig.hosts.kill_guest(rig.hosts["r0h1"], "web");
  ASSERT_TRUE(becomes(api::Vm::lost));
  EXPECT_EQ(start_on("r0h1").error().code(), api::Reply::Error::conflict);
}

TEST_F(StoppedVm, IsNotStartedAgainByAnAgentThatLacksTheFeature) {
  rig.hosts["r0h1"].self.clear_census();  // such a model host announces none
  rig.run(1s);
  EXPECT_THAT(start_on("r0h1").error().message(), HasSubstr("can't start a VM again"));
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
}

TEST_F(StoppedVm, KeepsItsUidAndLabelsThroughAStartThatFails) {
  rig.hosts.power_off(rig.hosts["r0h1"]);
  EXPECT_EQ(start_on("r0h1").vm().state(), api::Vm::creating);
  rig.elect();
  rig.hosts.power_on(rig.hosts["r0h1"]);
  ASSERT_TRUE(becomes(api::Vm::failed));
  rig.run(5s);
  EXPECT_EQ(start_on("r0h0").vm().uid(), uid);
  ASSERT_TRUE(becomes(api::Vm::running));
  EXPECT_THAT(rig.vm("web").labels(), ::testing::ElementsAre("tier=front"));
}

TEST_F(StoppedVm, ABackupFromBeforeItsStartNeitherCallsItOffNorStartsASecondCopy) {
  const Store backup = rig.store;
  start_on("r0h1");
  ASSERT_TRUE(becomes(api::Vm::running));
  rig.hosts["r0h1"].cut = true;
  rig.store = backup;
  ++rig.store_id;
  for (int leaders = 0; leaders < 2; ++leaders) {
    rig.elect();
    rig.run(60s);
    EXPECT_EQ(rig.vm("web").state(), api::Vm::unknown);
    EXPECT_EQ(start_on("r0h0").error().code(), api::Reply::Error::unavailable);
  }
  rig.hosts["r0h1"].cut = false;
  ASSERT_TRUE(becomes(api::Vm::running));
  EXPECT_EQ(rig.vm("web").memory_mib(), 1024);
}

TEST_F(StoppedVm, IsOffAfterARestoreOnceEveryHostHasBeenHeard) {
  ++rig.store_id;
  rig.elect();
  rig.run(10s);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
  start_on("r0h0");
  EXPECT_TRUE(becomes(api::Vm::running));
}

// Its first host was cut off before the receipt came, so it tells of the shutdown again.
TEST_F(StoppedVm, AShutdownThatIsToldAgainStartsNoSecondCopyUnderAnOldStore) {
  const Store backup = rig.store;
  start_on("r0h1");
  ASSERT_TRUE(becomes(api::Vm::running));
  for (const bool is_restored : {false, true}) {
    rig.hosts["r0h1"].cut = true;
    *rig.hosts["r0h0"].self.add_outcomes() = shutdown;
    rig.store = backup;
    rig.store_id += is_restored;
    rig.elect();
    rig.run(60s);
    EXPECT_TRUE(!is_restored || rig.vm("web").state() == api::Vm::unknown);
    EXPECT_EQ(start_on("r0h0").error().code(), api::Reply::Error::unavailable);
    rig.hosts["r0h1"].cut = false;
    rig.run(10s);
    EXPECT_EQ(rig.vm("web").state(), api::Vm::running);
    ASSERT_EQ(rig.hosts.running_copies("web"), 1);
  }
}

TEST_F(StoppedVm, AStartThatTheStoresDisksHaveForgottenIsNoConflict) {
  const Store old_disks = rig.store;
  start_on("r0h1");
  ASSERT_TRUE(becomes(api::Vm::running));
  const auto state_under_old_disks = [&] {
    rig.store = old_disks;
    rig.elect();
    rig.run(10s);
    return rig.vm("web").state();
  };
  EXPECT_EQ(state_under_old_disks(), api::Vm::running);
  rig.hosts["r0h2"].images = std::exchange(rig.hosts["r0h1"].images, {});  // no leader chose this
  EXPECT_EQ(state_under_old_disks(), api::Vm::conflict);
}

}  // namespace
}  // namespace ferry::fleet::testing
