#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"
#include "wire/census.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

class BlockedHosts : public ::testing::Test {
 protected:
  static constexpr const char* kRollAll =
      R"(kind: rolling hosts: "all" patch_level: "new" max_hosts_down: 1 canary_hosts: 1 soak_s: 1)";

  wire::Census& census() { return *rig.hosts["r0h0"].self.mutable_census(); }

  void start_domain(uint64_t mib = 512) {
    wire::Census::Domain& domain = *census().add_domains();
    domain.set_name("legacy");
    domain.set_pages(mib * kMiB / kPageBytes);
    rig.run(1s);
  }

  api::Plan rehearse(const std::string& request) {
    return rig.submit(request + " dry_run: true", "rehearsal").plan();
  }

  // The roll patches every other host, says what it waits for, and ends once `cure` has run.
  void expect_a_wait(const std::string& words, const std::function<void()>& cure) {
    rig.create("guest", "r0h0", 512);
    rig.run(1s);
    const api::Plan plan = rehearse(kRollAll);
    EXPECT_FALSE(plan.fits());
    EXPECT_THAT(plan.DebugString(), HasSubstr(words));
    EXPECT_TRUE(std::ranges::none_of(plan.unplaced(), &api::Waiting::fits_nowhere));
    rig.submit(kRollAll);
    rig.run(200s);
    EXPECT_EQ(rig.job().state(), api::Job::running);
    EXPECT_EQ(rig.job().hosts().done(), 3);
    EXPECT_THAT(rig.job().reason(), HasSubstr(words));
    EXPECT_THAT(rig.host("r0h0").reason(), HasSubstr(words));
    EXPECT_NE(rig.host("r0h0").patch_level(), "new");
    cure();
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
  }

  Rig rig{1, 4, 2048};
};

TEST_F(BlockedHosts, ACordonsReasonIsShownExactlyAsItWasGiven) {
  start_domain();
  rig.command("cordon_host { host: 'r0h0' reason: 'a fan' }");
  EXPECT_EQ(rig.host("r0h0").reason(), "a fan");
  EXPECT_THAT(rig.host("r0h0").blocker(), HasSubstr("legacy"));
}

TEST_F(BlockedHosts, AnUnknownDomainIsListedAndTakesRoom) {
  start_domain(1536);
  ASSERT_EQ(rig.host("r0h0").unknown_domains_size(), 1);
  EXPECT_EQ(rig.host("r0h0").unknown_domains(0).name(), "legacy");
  EXPECT_EQ(rig.host("r0h0").used_mib(), 1536);
  EXPECT_THAT(rig.command(R"(create_vm {id: "g" host: "r0h0" memory_mib: 1024})").error().message(),
              HasSubstr("no room"));
}

TEST_F(BlockedHosts, ADomainNeedsNoSecondRoomToBeEnrolledWhereItIs) {
  rig.hosts["r0h0"].self.mutable_hypervisor()->set_qemu_version("7.2.19");
  start_domain(1536);
  EXPECT_TRUE(
      rig.command(R"(create_vm {id: "legacy" host: "r0h0" memory_mib: 1536 machine {}})").has_vm());
}

TEST_F(BlockedHosts, AnOvercommittedHostTakesOnlyTheDomainsThatItRuns) {
  rig.hosts["r0h0"].self.mutable_hypervisor()->set_qemu_version("7.2.19");
  start_domain(3072);
  const auto create = [&](const std::string& request) {
    return rig.command("create_vm { host: 'r0h0' machine {} " + request + " }");
  };
  EXPECT_THAT(create("id: 'other' memory_mib: 64").error().message(), HasSubstr("no room"));
  EXPECT_THAT(create("id: 'legacy' memory_mib: 3074").error().message(), HasSubstr("no room"));
  EXPECT_TRUE(create("id: 'legacy' memory_mib: 3072").has_vm());
}

TEST_F(BlockedHosts, AnEvacuationMovesWhatItCanAndFailsByTheDomainsName) {
  rig.create("guest", "r0h0", 512);
  start_domain();
  const api::Plan plan = rehearse(R"(kind: evacuate hosts: "r0h0")");
  EXPECT_FALSE(plan.fits());
  ASSERT_EQ(plan.unplaced_size(), 1);
  EXPECT_EQ(plan.unplaced(0).vm(), "legacy");
  EXPECT_TRUE(plan.unplaced(0).fits_nowhere());

  rig.after_step = [&] { ASSERT_FALSE(rig.host("r0h0").safe_to_reboot()); };
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::failed);
  EXPECT_THAT(job.reason(), HasSubstr("r0h0 runs 1 domain that Ferry does not know: legacy"));
  EXPECT_NE(rig.vm("guest").host(), "r0h0");
}

TEST_F(BlockedHosts, ARollPatchesEveryOtherHostAndFails) {
  for (const bool has_a_guest : {false, true}) {
    const std::string id = has_a_guest ? "second" : "first";
    rig.create(id, has_a_guest ? "r0h0" : "r0h1", 512);
    if (!has_a_guest) start_domain();
    rig.submit(kRollAll, id);
    const api::Job job = rig.finish(id);
    EXPECT_EQ(job.state(), api::Job::failed);
    EXPECT_THAT(job.reason(), HasSubstr("legacy"));
    EXPECT_EQ(job.hosts().done(), 3);
    EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
    EXPECT_NE(rig.host("r0h0").patch_level(), "new");
  }
}

TEST_F(BlockedHosts, AHostThatHasThePatchAlreadyMayRunAnything) {
  rig.hosts["r0h0"].self.set_patch_level("new");
  start_domain();
  EXPECT_TRUE(rehearse(kRollAll).fits());
  rig.submit(kRollAll);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(BlockedHosts, ADomainThatStartsOnASafeHostWithdrawsThatAndThePatch) {
  rig.reboots_safe_hosts = false;
  rig.submit(R"(kind: rolling hosts: "r0h0")");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").safe_to_reboot(); }));
  start_domain();
  EXPECT_FALSE(rig.host("r0h0").safe_to_reboot());
  EXPECT_FALSE(rig.cell->is_ready_for_patch(HostId("r0h0")));
  EXPECT_THAT(rig.job().reason(), HasSubstr("legacy"));
  census().Clear();
  EXPECT_TRUE(rig.run_until([&] { return rig.host("r0h0").safe_to_reboot(); }));
}

TEST_F(BlockedHosts, ADomainThatStartsWhileItsHostIsEmptiedGivesTheTurnToAnother) {
  for (const char* host : {"r0h0", "r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  census();
  rig.submit(kRollAll);
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").state() == api::draining; }));
  start_domain();
  const api::Job job = rig.finish();
  EXPECT_EQ(job.hosts().done(), 3);
  EXPECT_THAT(job.reason(), HasSubstr("legacy"));
  EXPECT_NE(rig.host("r0h0").patch_level(), "new");
}

TEST_F(BlockedHosts, APatchWaitsForAnAnswerThatWasGivenAfterItsTurnCame) {
  census();
  rig.submit(R"(kind: rolling hosts: "r0h0")");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").state() == api::patching; }));
  rig.hosts["r0h0"].lags = true;
  start_domain();
  ASSERT_TRUE(rig.cell->is_ready_for_patch(HostId("r0h0")));  // as far as the leader has heard
  EXPECT_TRUE(rig.hosts["r0h0"].powered);
  rig.hosts["r0h0"].lags = false;
  rig.run(30s);
  EXPECT_NE(rig.host("r0h0").patch_level(), "new");
  census().Clear();
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(BlockedHosts, ADomainThatStartsWithThePatchedHostHoldsUpNothing) {
  census();
  rig.submit(kRollAll);
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.elect();
  ASSERT_TRUE(rig.run_until([&] { return rig.hosts["r0h0"].powered; }));
  start_domain();
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST_F(BlockedHosts, ADryRunNamesAnEmptyHostThatARollWouldWaitFor) {
  rig.hosts["r0h0"].cut = true;
  rig.run(10s);
  const api::Plan plan = rehearse(kRollAll);
  EXPECT_FALSE(plan.fits());
  ASSERT_EQ(plan.unplaced_size(), 1);
  EXPECT_EQ(plan.unplaced(0).reason(), "it is unreachable");
  EXPECT_FALSE(plan.unplaced(0).fits_nowhere());  // so the roll is not refused
  rig.submit(kRollAll);
  EXPECT_EQ(rig.finish().state(), api::Job::running);
}

TEST_F(BlockedHosts, ADryRunNamesTheImageOfALostGuest) {
  rig.create("db", "r0h0", 1024);
  rig.submit("kind: migrate vm: 'db' destination: 'r0h1'", "move");
  rig.await("db", wire::GuestReport::SPLIT);
  rig.run(200ms);
  rig.hosts.power_off(rig.hosts["r0h1"]);
  rig.hosts.power_on(rig.hosts["r0h1"]);
  rig.await("db", wire::GuestReport::KEPT);
  rig.run(1s);
  EXPECT_FALSE(rehearse("kind: evacuate hosts: 'r0h0'").fits());
  EXPECT_THAT(rig.host("r0h0").blocker(), HasSubstr("db, which is lost"));
  rig.submit("kind: evacuate hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
}

TEST_F(BlockedHosts, ARollWaitsForASilentLibvirt) {
  census().set_doubt("libvirt does not answer");
  expect_a_wait("libvirt does not answer", [&] { census().Clear(); });
}

TEST_F(BlockedHosts, ARollWaitsForTheUpgradeOfAnAgentThatCannotTell) {
  rig.hosts["r0h0"].self.mutable_hypervisor()->set_qemu_version("7.2.19");
  expect_a_wait("upgraded from 0.3", [&] { census(); });
}

TEST_F(BlockedHosts, AnEnrolledGuestNeedsNoAttentionUnlessItsProcessHangs) {
  rig.create("web", "r0h0", 512);
  rig.run(1s);
  wire::GuestCondition& condition = *rig.hosts["r0h0"].images.at("web").guest.mutable_condition();
  condition.set_trouble(wire::GuestCondition::STOPPED);
  condition.set_unmovable(wire::kOutsideFerry);
  rig.run(2s);
  EXPECT_TRUE(rig.vm("web").enrolled());
  EXPECT_EQ(rig.cell->status().concerns_size(), 0);
  condition.set_trouble(wire::GuestCondition::UNRESPONSIVE);
  rig.run(2s);
  EXPECT_EQ(rig.cell->status().concerns_size(), 1);
}

}  // namespace
}  // namespace ferry::fleet::testing
