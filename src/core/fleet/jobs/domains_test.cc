#include "core/fleet/testing/real_vms_rig.h"
#include "wire/domain_names.h"
#include "wire/overcommit.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;
using Domains = RealVmsRig;

constexpr const char* kEvacuate = R"(kind: evacuate hosts: "r0h1")";

TEST_F(Domains, AUuidOutlastsItsGuestsRunAndItsLeader) {
  shut_down();
  rig.elect();
  rig.run(3s);
  EXPECT_EQ(rig.vm("web").uuid(), kUuid);
}

TEST_F(Domains, AStrayIsEnrolledOnceItIsInAJobsWay) {
  const std::string uid = rig.vm("web").uid();
  shut_down();
  start_outside_ferry("r0h1");
  rig.run(10s);
  ASSERT_EQ(rig.vm("web").state(), api::Vm::shut_down);
  const api::Plan plan = rig.submit(std::string(kEvacuate) + " dry_run: true", "dry").plan();
  EXPECT_TRUE(std::ranges::none_of(plan.unplaced(), &api::Waiting::fits_nowhere));

  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(rig.vm("web").uid(), uid);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::running);
  EXPECT_NE(rig.vm("web").host(), "r0h1");
  EXPECT_THAT(rig.vm("web").labels(), ::testing::ElementsAre("app=web"));
}

TEST_F(Domains, NoPolicyIsFollowedForAStray) {
  api::Rules rules;
  rules.add_policies()->set_name("all");
  rules.mutable_policies(0)->set_if_unmovable(api::Rules::Policy::skip_host);
  rig.cell->set_rules(rules);
  shut_down();
  start_outside_ferry("r0h1");
  rig.run(1s);
  rig.submit(R"(kind: rolling hosts: "r0h1" max_hosts_down: 1 patch_level: "new")");
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  EXPECT_EQ(rig.host("r0h1").patch_level(), "new");
  EXPECT_EQ(rig.vm("web").state(), api::Vm::running);
}

TEST_F(Domains, TheReportPassesAStrayThatAnEnrolmentWouldTake) {
  shut_down();
  start_outside_ferry("r0h1");
  rig.run(1s);
  const api::Host host = rig.cell->hosts({.host = "r0h1", .readiness = true}).at(0);
  const auto& findings = host.readiness().findings();
  EXPECT_EQ(std::ranges::count(findings, api::Finding::enrolment_refused, &api::Finding::reason),
            0);
  EXPECT_EQ(std::ranges::count(findings, api::Finding::not_enrolled, &api::Finding::reason), 0);
}

TEST_F(Domains, AStrayNeedsNoPolicyInADryRun) {
  shut_down();
  start_outside_ferry("r0h1");
  rig.hosts["r0h1"].self.mutable_census()->add_domains()->set_name("legacy");
  api::Rules rules;
  api::Rules::Policy& policy = *rules.add_policies();
  policy.set_name("old");
  policy.set_selector("name=legacy");
  policy.set_if_unmovable(api::Rules::Policy::wait);
  rig.cell->set_rules(rules);
  rig.run(1s);
  const api::Plan plan = rig.submit(std::string(kEvacuate) + " dry_run: true", "dry").plan();
  EXPECT_EQ(plan.unplaced_size(), 2);
  EXPECT_TRUE(std::ranges::none_of(plan.unplaced(), &api::Waiting::fits_nowhere));
}

TEST_F(Domains, ADomainWithAnOddNameIsFoundAgainAsAStrayOrToBeRestored) {
  const std::string domain = "Finance DB (prod)";
  const std::string guest = wire::guest_name_for(domain);
  rig.create(guest, "r0h2", kMib, "machine {}");
  wire::Census& census = *rig.hosts["r0h2"].self.mutable_census();
  define("r0h2", "its-uuid");
  census.mutable_identities(0)->set_name(guest);
  for (const bool is_restoring : {true, false}) {
    rig.run(2s);
    rig.hosts.kill_guest(rig.hosts["r0h2"], guest);
    rig.hosts["r0h2"].self.mutable_outcomes()->rbegin()->set_shut_down(true);
    rig.run(3s);
    wire::Census::Domain& listed = start_outside_ferry("r0h2");
    census.mutable_identities()->RemoveLast();
    listed.set_name(domain);
    listed.set_is_restoring(is_restoring);
    if (!is_restoring) rig.submit(R"(kind: evacuate hosts: "r0h2")");
    ASSERT_TRUE(rig.run_until([&] { return rig.hosts["r0h2"].images.contains(guest); }, 10s));
    EXPECT_EQ(rig.hosts["r0h2"].images[guest].guest.spec().domain_name(), domain);
    census.clear_domains();
  }
}

TEST_F(Domains, ARunningDomainStaysSparseOnlyWhereSomeHostOvercommits) {
  for (const bool overcommits : {false, true}) {
    const std::string name = overcommits ? "sparse" : "dense";
    if (overcommits) {
      rig.hosts["r0h2"].self.mutable_hypervisor()->add_offers(wire::offer_of_overcommit());
    }
    start_outside_ferry("r0h1").set_name(name);
    rig.run(1s);
    rig.create(name, "r0h1", kMib,
               "machine {} workload: '" + wire::running_domain_workload(false) + "'");
    EXPECT_EQ(rig.hosts["r0h1"].images.at(name).guest.spec().huge_pages(), !overcommits);
    rig.hosts["r0h1"].self.mutable_census()->Clear();
  }
}

TEST_F(Domains, ANamesakeIsNoStray) {
  shut_down();
  start_outside_ferry("r0h1", "5f1c0000-0000-4000-8000-000000000002");
  rig.run(1s);
  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
}

TEST_F(Domains, NeitherOfTwoCopiesIsEnrolled) {
  shut_down();
  start_outside_ferry("r0h1");
  start_outside_ferry("r0h2");
  rig.run(1s);
  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.vm("web").state(), api::Vm::shut_down);
}

TEST_F(Domains, NoJobTakesAReleasedVmBack) {
  ASSERT_TRUE(rig.command(R"(release_vm: "web")").vm().releasing());
  shut_down(wire::kReleased);
  EXPECT_FALSE(rig.vm("web").releasing());
  EXPECT_EQ(rig.vm("web").release_failure(), "");
  rig.elect();
  start_outside_ferry("r0h1");
  rig.run(3s);
  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_TRUE(rig.vm("web").released());
}

class SavedVms : public RealVmsRig {
 protected:
  // Returns whether the leader made a guest for it.
  bool restore_on(const std::string& host) {
    start_outside_ferry(host).set_is_restoring(true);
    rig.hosts[host].self.mutable_census()->mutable_identities(0)->set_has_started(false);
    rig.run(5s);
    return rig.hosts[host].images.contains("web");
  }

  void start_afresh_on(const std::string& host) {
    rig.create("web", host, kMib, "machine {} uid: '" + rig.vm("web").uid() + "'");
    define(host, kUuid);
    rig.run(2s);
  }
};

TEST_F(SavedVms, ASavedVmComesBackAsTheSameGuestEvenUnderAnotherLeader) {
  const std::string uid = rig.vm("web").uid();
  shut_down("it was saved");
  rig.elect();
  rig.run(3s);
  EXPECT_TRUE(restore_on("r0h0"));
  EXPECT_EQ(rig.vm("web").uid(), uid);
}

TEST_F(SavedVms, NotWhileItRunsElsewhere) {
  shut_down("it was saved");
  start_afresh_on("r0h1");
  EXPECT_FALSE(restore_on("r0h0"));
}

TEST_F(SavedVms, NorAfterItHasRunElsewhere) {
  shut_down("it was saved");
  start_afresh_on("r0h1");
  shut_down("it powered off");
  EXPECT_FALSE(restore_on("r0h0"));
}

TEST_F(SavedVms, NorWhileItRunsElsewhereOutsideFerry) {
  shut_down("it was saved");
  start_outside_ferry("r0h1");
  rig.run(1s);
  EXPECT_FALSE(restore_on("r0h0"));
}

TEST_F(SavedVms, NorOnAHostThatIsSafeToReboot) {
  shut_down("it was saved");
  rig.submit(R"(kind: evacuate hosts: "r0h0")");
  ASSERT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_FALSE(restore_on("r0h0"));
}

TEST_F(Domains, ARefusedReleaseSaysWhy) {
  rig.command(R"(release_vm: "web")");
  rig.hosts["r0h0"].images["web"].guest.mutable_condition()->set_release_refusal("it is busy");
  rig.run(3s);
  EXPECT_FALSE(rig.vm("web").releasing());
  EXPECT_THAT(rig.vm("web").release_failure(), HasSubstr("busy"));
  EXPECT_EQ(rig.vm("web").state(), api::Vm::running);
}

}  // namespace
}  // namespace ferry::fleet::testing
