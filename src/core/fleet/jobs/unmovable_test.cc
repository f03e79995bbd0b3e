// Guests that every destination rejects, and domains that are not enrolled.
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

constexpr const char* kRollAll =
    "kind: rolling hosts: 'all' patch_level: 'new' max_hosts_down: 1 canary_hosts: 1 soak_s: 1";
constexpr const char* kEvacuate = "kind: evacuate hosts: 'r0h0'";

void set_policies(Rig& rig, const std::string& text) {
  api::Rules rules;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &rules));
  rig.cell->set_rules(rules);
}

void reject_guest(Rig& rig, wire::Cause cause = wire::START_FAILED) {
  rig.create("local", "r0h0", 256);
  rig.hosts.rejected = "local";
  rig.hosts.refusal = {cause, "its disk is not shared"};
}

void start_domain(Rig& rig) {
  wire::Census& census = *rig.hosts["r0h0"].self.mutable_census();
  wire::Census::Domain& domain = *census.add_domains();
  domain.set_name("legacy");
  domain.set_pages(512 * kMiB / kPageBytes);
  wire::Census::Identity& identity = *census.add_identities();
  identity.set_name("legacy");
  identity.set_uuid("its-uuid");
  rig.run(1s);
}

bool is_refused(Rig& rig, const std::string& request) {
  const api::Plan plan = rig.submit(request + " dry_run: true", "rehearsal").plan();
  return std::ranges::any_of(plan.unplaced(), &api::Waiting::fits_nowhere);
}

TEST(RejectedGuests, ARollPatchesEveryOtherHostAndFollowsThePolicy) {
  for (const int hosts : {4, 12}) {
    Rig rig(1, hosts, 4096);
    reject_guest(rig);
    for (int number = 1; number < hosts; ++number) {
      rig.create("guest" + std::to_string(number), "r0h" + std::to_string(number), 512);
    }
    set_policies(rig, "policies { name: 'all' if_unmovable: skip_host }");
    rig.submit(kRollAll);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
    EXPECT_THAT(rig.job().reason(), HasSubstr("such as r0h0 for local"));
    for (const api::Host& host : rig.cell->hosts()) {
      EXPECT_EQ(host.patch_level() == "new", host.id() != "r0h0") << host.id();
    }
    EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
  }
}

TEST(RejectedGuests, AnEvacuationFailsWithTheReasonAndTheNextJobTriesAtOnce) {
  Rig rig(1, 3, 4096);
  reject_guest(rig);
  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_THAT(rig.job().reason(), HasSubstr("its disk is not shared"));
  rig.hosts.rejected.clear();
  rig.submit(kEvacuate, "again");
  EXPECT_EQ(rig.finish("again").state(), api::Job::completed);
}

TEST(RejectedGuests, NeitherABriefSpellNorAFullHostCounts) {
  for (const auto& [cause, spell] :
       {std::pair(wire::START_FAILED, 20s), std::pair(wire::NO_MEMORY, 200s)}) {
    Rig rig(1, 2, 4096);
    reject_guest(rig, cause);
    rig.submit(kEvacuate);
    rig.run(spell);
    rig.hosts.rejected.clear();
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(RejectedGuests, AJobThatWaitsTriesAgainSeldom) {
  Rig rig(1, 2, 4096);
  reject_guest(rig);
  set_policies(rig, "policies { name: 'all' if_unmovable: wait }");
  rig.submit(kEvacuate);
  rig.run(60s);
  const size_t tried = rig.cell->migrations().size();
  rig.hosts.rejected.clear();
  rig.run(300s);
  EXPECT_EQ(rig.cell->migrations().size(), tried);
  EXPECT_TRUE(rig.run_until([&] { return rig.job().state() == api::Job::completed; }, 400s));
}

TEST(UnknownDomains, ARollSkipsTheHostIfThePolicySaysSo) {
  for (const bool has_a_guest : {false, true}) {
    Rig rig(1, 4, 2048);
    rig.create("guest", has_a_guest ? "r0h0" : "r0h1", 512);
    start_domain(rig);
    EXPECT_TRUE(is_refused(rig, kRollAll));
    set_policies(rig, "policies { name: 'all' if_unmovable: skip_host }");
    EXPECT_FALSE(is_refused(rig, kRollAll));
    rig.submit(kRollAll);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
    EXPECT_THAT(rig.job().reason(), HasSubstr("such as r0h0 for legacy"));
    EXPECT_NE(rig.host("r0h0").patch_level(), "new");
  }
}

TEST(UnknownDomains, TheCommandIsToldOfAHostWithRoomAndTheJobEndsOnceTheDomainHasGone) {
  for (const char* request : {kRollAll, kEvacuate}) {
    Rig rig(1, 2, 2048, {.unmovable_command = true});
    rig.hosts["r0h1"].self.mutable_hypervisor()->set_qemu_version("7.2.19");
    rig.hosts["r0h1"].self.mutable_census();
    start_domain(rig);
    set_policies(rig, "policies { name: 'old' selector: 'name=legacy' if_unmovable: command }");
    rig.submit(request);
    ASSERT_TRUE(rig.run_until([&] { return !rig.unmovable_guests.empty(); }));
    const UnmovableGuest asked = rig.unmovable_guests.front();
    EXPECT_EQ(asked.name, "legacy");
    EXPECT_EQ(asked.policy, "old");
    EXPECT_EQ(asked.domain_uuid, "its-uuid");
    EXPECT_EQ(asked.destination, "r0h1");
    EXPECT_TRUE(rig.cell->is_still_unmovable(asked));
    rig.hosts["r0h0"].self.mutable_census()->Clear();
    rig.run(1s);
    EXPECT_FALSE(rig.cell->is_still_unmovable(asked));
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(UnknownDomains, NoCommandRunsForOneThatMerelyLacksALabel) {
  Rig rig(1, 2, 2048, {.unmovable_command = true});
  start_domain(rig);
  set_policies(rig,
               "policies { name: 'gold' selector: 'tier=gold' } "
               "policies { name: 'rest' if_unmovable: command }");
  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_TRUE(rig.unmovable_guests.empty());
}

}  // namespace
}  // namespace ferry::fleet::testing
