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

void start_domain(Rig& rig, const std::string& name = "legacy") {
  wire::Census& census = *rig.hosts["r0h0"].self.mutable_census();
  wire::Census::Domain& domain = *census.add_domains();
  domain.set_name(name);
  domain.set_pages(512 * kMiB / kPageBytes);
  wire::Census::Identity& identity = *census.add_identities();
  identity.set_name(name);
  identity.set_uuid("its-uuid");
  rig.run(1s);
}

api::Job::State end_of_job(Rig& rig) {
  rig.run_until([&] { return rig.job().ended_at() > 0; }, 900s);
  return rig.job().state();
}

int count_patched(const Rig& rig) {
  return static_cast<int>(std::ranges::count(rig.cell->hosts(), "new", &api::Host::patch_level));
}

void let_the_patch_break_starts(Rig& rig) {
  rig.hosts.refusal = {wire::START_FAILED, "QEMU has crashed"};
  rig.after_step = [&rig] {
    for (auto& [name, host] : rig.hosts.hosts) host.refuses = host.self.patch_level() == "new";
  };
}

// Each host has a folder of its own, and r0h0 has that many real VMs with their disks in it.
void keep_disks_local(Rig& rig, int vms) {
  uint64_t id = 0;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.mutable_hypervisor()->set_qemu_version("7.2.19");
    wire::Census::Storage& folder = *host.self.mutable_census()->add_storage();
    folder.set_folder("/local/");
    folder.set_id(++id);
    folder.set_is_local(true);
  }
  rig.run(1s);
  for (int number = 0; number < vms; ++number) {
    const std::string name = "local" + std::to_string(number);
    rig.create(name, "r0h0", 256, "machine {}");
    wire::Census::Identity& domain = *rig.hosts["r0h0"].self.mutable_census()->add_identities();
    domain.set_name(name);
    domain.add_storage(1);
  }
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
    EXPECT_EQ(end_of_job(rig), api::Job::completed) << rig.job().reason();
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
  EXPECT_EQ(end_of_job(rig), api::Job::failed);
  EXPECT_THAT(rig.job().reason(), HasSubstr("its disk is not shared"));
  rig.hosts.rejected.clear();
  rig.submit(kEvacuate, "again");
  EXPECT_EQ(rig.finish("again").state(), api::Job::completed);
}

TEST(RejectedGuests, NeitherAnOutageNorAFullHostCounts) {
  for (const auto& [cause, spell] :
       {std::pair(wire::START_FAILED, 20s), std::pair(wire::START_FAILED, 180s),
        std::pair(wire::NO_MEMORY, 600s)}) {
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
  rig.run(330s);
  const size_t tried = rig.cell->migrations().size();
  rig.hosts.rejected.clear();
  rig.run(300s);
  EXPECT_EQ(rig.cell->migrations().size(), tried);
  EXPECT_TRUE(rig.run_until([&] { return rig.job().state() == api::Job::completed; }, 400s));
}

// Too few guests to fail the canary. It must not pass empty, nor may they be shut down for it.
TEST(RejectedGuests, APatchThatStartsNoGuestSpreadsNoFurtherThanItsCanary) {
  for (const auto& [hosts, guests] : {std::pair(2, 1), {2, 2}, {4, 1}, {4, 2}, {8, 2}}) {
    Rig rig(1, hosts, 4096, {.unmovable_command = true});
    for (int number = 0; number < guests; ++number) {
      rig.create("guest" + std::to_string(number), "r0h0", 512);
    }
    let_the_patch_break_starts(rig);
    set_policies(rig, "policies { name: 'all' if_unmovable: command }");
    rig.submit(kRollAll);
    rig.run(900s);
    EXPECT_EQ(count_patched(rig), 1) << hosts << " hosts, " << guests << " guests";
    EXPECT_TRUE(rig.unmovable_guests.empty()) << hosts << " hosts, " << guests << " guests";
  }
}

TEST(LocalVms, ManyOfThemFailNoSoundHostAndHoldUpOnlyTheirOwn) {
  for (const int hosts : {3, 8}) {
    Rig rig(1, hosts, 4096);
    keep_disks_local(rig, 4);
    rig.create("guest", "r0h1", 512);
    rig.hosts.rejected = "local";
    rig.hosts.refusal = {wire::START_FAILED, "its disk is not shared"};
    set_policies(rig, "policies { name: 'all' if_unmovable: skip_host }");
    rig.submit(kRollAll);
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
    EXPECT_EQ(count_patched(rig), hosts - 1);
    EXPECT_EQ(rig.job().canary().proven_size(), 1) << "no canary has carried a guest";
    EXPECT_LT(rig.job().ended_at() - rig.job().created_at(), 120);
  }
}

// The only other host may have lost the folder by its patch, or it mounts one of that path.
TEST(LocalVms, TheyCountAgainstAPatchUnlessASoundHostLacksTheirFolderToo) {
  for (const bool is_served : {false, true}) {
    Rig rig(1, is_served ? 4 : 2, 4096);
    keep_disks_local(rig, 3);
    if (is_served) rig.hosts["r0h3"].self.mutable_census()->mutable_storage(0)->set_is_local(false);
    let_the_patch_break_starts(rig);
    rig.submit(kRollAll);
    EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
    EXPECT_THAT(rig.job().reason(), HasSubstr("failed in a row"));
    EXPECT_EQ(count_patched(rig), 1);
  }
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

TEST(UnknownDomains, NoCommandIsGivenANameThatLooksLikeAnOption) {
  Rig rig(1, 2, 2048, {.unmovable_command = true});
  start_domain(rig, "--all");
  set_policies(rig, "policies { name: 'all' if_unmovable: command }");
  rig.submit(kEvacuate);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_TRUE(rig.unmovable_guests.empty());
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
