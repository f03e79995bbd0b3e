#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"
#include "wire/dirty_log.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ReadinessReport : public ::testing::Test {
 protected:
  static constexpr uint64_t kShared = 1;

  ReadinessReport() {
    uint64_t local_id = kShared;
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.mutable_hypervisor()->set_qemu_version("7.2.19");
      host.self.mutable_hypervisor()->add_offers(wire::kDirtyLog);
      wire::Census::Storage& shared = *host.self.mutable_census()->add_storage();
      shared.set_folder("/nfs/");
      shared.set_id(kShared);
      wire::Census::Storage& local = *host.self.mutable_census()->add_storage();
      local.set_folder("/local/");
      local.set_id(++local_id);
      local.set_is_local(true);
    }
  }

  wire::Census& census() { return *rig.hosts["r0h0"].self.mutable_census(); }

  wire::Census::Inspection& start_domain(const std::string& name, uint64_t storage = kShared) {
    wire::VmSpec outline;
    outline.set_pages(512 * kMiB / kPageBytes);
    outline.set_vcpus(1);
    wire::Census::Domain& domain = *census().add_domains();
    domain.set_name(name);
    domain.set_pages(outline.pages());
    domain.set_outline(outline.SerializeAsString());
    domain.mutable_inspection()->mutable_machine();
    wire::Census::Identity& identity = *census().add_identities();
    identity.set_name(name);
    identity.set_uuid("uuid-of-" + name);
    identity.add_storage(storage);
    return *domain.mutable_inspection();
  }

  std::vector<std::string> findings(const std::string& id = "r0h0") {
    rig.run(1s);
    const api::Host host = rig.cell->hosts({.host = id, .readiness = true}).at(0);
    std::vector<std::string> all;
    for (const api::Finding& one : host.readiness().findings()) {
      all.push_back(api::Finding::Reason_Name(one.reason()) + " " + one.vm());
    }
    return all;
  }

  static Settings in_hybrid_mode() {
    Settings settings;
    settings.default_mode = wire::HYBRID;
    return settings;
  }

  Rig rig{1, 3, 4096, in_hybrid_mode()};
};

TEST_F(ReadinessReport, AHostWhoseGuestsCanMoveHasNoFindings) {
  rig.create("guest", "r0h0", 512);
  EXPECT_THAT(findings(), IsEmpty());
  EXPECT_FALSE(rig.host("r0h0").has_readiness());
}

TEST_F(ReadinessReport, EachDomainIsNamedWithItsReason) {
  start_domain("fit");
  start_domain("cached").set_refusal("a writable disk is cached");
  start_domain("backed-up").set_unmovable("libvirt keeps snapshots of it");
  start_domain("local", census().storage(1).id());
  start_domain("wired").mutable_machine()->add_needs("the bridge 'br9'");
  EXPECT_THAT(findings(),
              ElementsAre("enrolment_refused cached", "unmovable backed-up",
                          "storage_not_shared local", "no_host_can_run wired", "not_enrolled "));
}

TEST_F(ReadinessReport, WhatIsNotKnownIsNeitherPassedNorBlamed) {
  start_domain("local", census().storage(1).id());
  census().mutable_domains(0)->clear_inspection();
  rig.hosts["r0h1"].self.mutable_census()->clear_storage();
  EXPECT_THAT(findings(), ElementsAre("not_checked local", "not_enrolled "));
  rig.hosts["r0h0"].cut = true;
  rig.run(30s);
  EXPECT_THAT(findings(), ElementsAre("host_unreachable "));
}

TEST_F(ReadinessReport, TheLeadersOwnRefusalsAreThoseOfAnEnrolment) {
  rig.create("taken", "r0h1", 512);
  start_domain("taken");
  EXPECT_THAT(findings(), ElementsAre("enrolment_refused taken"));
}

TEST_F(ReadinessReport, OnlyOneOfTwoDomainsWithOneNameCanBeEnrolled) {
  start_domain("appliance");
  *rig.hosts["r0h1"].self.mutable_census()->mutable_domains() = census().domains();
  EXPECT_THAT(findings(), ElementsAre("not_enrolled "));
  EXPECT_THAT(findings("r0h1"), ElementsAre("enrolment_refused appliance"));
}

TEST_F(ReadinessReport, ASplitIsForetoldBeforeTheEnrolment) {
  start_domain("fit");
  rig.hosts["r0h0"].self.mutable_hypervisor()->clear_offers();
  EXPECT_THAT(findings(), ElementsAre("would_be_split fit", "not_enrolled "));
}

TEST_F(ReadinessReport, PoliciesCount) {
  rig.create("pinned", "r0h0", 512);
  api::Rules rules;
  api::Rules::Policy& policy = *rules.add_policies();
  policy.set_name("all");
  policy.set_never_move(true);
  policy.set_mode(api::postcopy);
  rig.cell->set_rules(rules);
  EXPECT_THAT(findings(), ElementsAre("forbidden pinned", "would_be_split pinned"));
}

}  // namespace
}  // namespace ferry::fleet::testing
