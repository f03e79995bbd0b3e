// Rolls that stop themselves, and the operator's rules, on a whole Cell.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;
using Error = api::Reply::Error;

const std::string kRoll = "kind: rolling hosts: 'all' patch_level: 'new' ";

void populate(Rig& rig, int each, const std::string& more = "") {
  for (const auto& [name, host] : rig.hosts.hosts) {
    for (int i = 0; i < each; ++i) rig.create(fmt::format("{}-{}", name, i), name, 512, more);
  }
}

size_t patched_hosts(const Rig& rig) {
  return std::ranges::count_if(
      rig.hosts.hosts, [](const auto& entry) { return entry.second.self.patch_level() == "new"; });
}

bool shows(const Rig& rig, api::Concern::Kind kind) {
  return std::ranges::count(rig.cell->status().concerns(), kind, &api::Concern::kind) > 0;
}

// News of the job's part in another cell.
void hear(Rig& rig, const std::string& part) {
  rig.command("job_news { job: 'job' parts { key: 'other' value { " + part + " } } }");
  rig.run(200ms);
}

TEST(Rolls, ALeaderThatLacksThePatchCommandHoldsTheRollAndOpensNoHost) {
  Rig rig(1, 2, 2048, {.patch_command = true});
  rig.reboots_safe_hosts = false;
  rig.submit("kind: rolling hosts: 'r0h0'");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").state() == api::patching; }));
  rig.run(1s);
  rig.settings().patch_command = false;
  rig.elect();
  rig.hosts.power_off(rig.hosts["r0h0"]);
  rig.hosts.power_on(rig.hosts["r0h0"]);
  rig.run(10s);
  EXPECT_EQ(rig.host("r0h0").state(), api::patching);
  EXPECT_NE(rig.job().held().find("no --patch-command"), std::string::npos);
}

TEST(Rolls, ALeaderThatLacksThePatchCommandTakesNoChangeOfLevelForThePatch) {
  Rig rig(1, 2, 2048);
  rig.hosts["r0h1"].self.set_patch_level("old");
  rig.run(2s);
  rig.cell->set_known_commands(/*patch=*/true, /*health=*/false);
  rig.submit("kind: rolling hosts: 'all'");
  rig.run(2s);
  rig.hosts["r0h1"].self.set_patch_level("other");
  rig.run(5s);
  EXPECT_FALSE(rig.host("r0h1").patched());
  EXPECT_EQ(rig.host("r0h1").state(), api::in_service);
}

// Runs a roll until it is past its canary, and returns a later host that is patched and has guests.
ModelHosts::Host& await_later_host(Rig& rig) {
  ModelHosts::Host* found = nullptr;
  EXPECT_TRUE(rig.run_until([&] {
    for (auto& [name, host] : rig.hosts.hosts) {
      const api::Host view = rig.host(name);
      if (view.patched() && view.vms() > 0 && view.migrations_in() == 0 &&
          name != rig.job().canary().hosts(0)) {
        found = &host;
      }
    }
    return found != nullptr;
  }));
  return *found;
}

// Counts the hosts that have gone down for their patch.
size_t flashed_hosts(const Rig& rig) {
  return std::ranges::count_if(rig.hosts.hosts, [](const auto& entry) {
    return !entry.second.powered || entry.second.self.patch_level() == "new";
  });
}

void hang_a_guest(ModelHosts::Host& host) {
  host.images.begin()->second.guest.mutable_condition()->set_trouble(
      wire::GuestCondition::UNRESPONSIVE);
}

void set_rules(Rig& rig, const std::string& text) {
  api::Rules rules;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &rules));
  rig.cell->set_rules(rules);
}

TEST(Rolls, NoOtherHostGoesDownUntilTheCanaryHasCarriedGuestsForTheWholeSoak) {
  Rig rig(2, 4, 2048);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  EXPECT_GT(rig.host(rig.job().canary().hosts(0)).vms(), 0U);
  rig.run(50s);
  rig.elect();
  rig.run(50s);
  EXPECT_EQ(patched_hosts(rig), 1U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(patched_hosts(rig), 8U);
}

TEST(Rolls, ACanaryDoesNotPassEmptyWhileTheHostsWithGuestsAreSilent) {
  Rig rig(1, 3, 2048);
  rig.create("vm", "r0h2", 512);
  rig.hosts["r0h2"].cut = true;
  rig.run(5s);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10");
  rig.run(60s);
  EXPECT_EQ(patched_hosts(rig), 1U);
  rig.hosts["r0h2"].cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AGuestThatTheCanaryRefusedOnceStillGoesToIt) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.hosts["r0h0"].refuses = true;
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10 max_failed_hosts: -1");
  rig.run(60s);
  EXPECT_EQ(rig.job().canary().state(), api::Canary::loading);
  EXPECT_EQ(patched_hosts(rig), 1U);
  rig.hosts["r0h0"].refuses = false;
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  EXPECT_EQ(rig.host("r0h0").vms(), 1U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, ACanaryThatRefusesGuestAfterGuestHaltsTheRoll) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.hosts["r0h0"].refuses = true;
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10");
  rig.run(60s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("r0h0 (3 moves to it failed"));
  EXPECT_EQ(patched_hosts(rig), 1U);
}

TEST(Rolls, ACanaryIsNotBlamedForRefusingTwoGuestsHoweverOften) {
  Rig rig(1, 3, 2048);
  for (const char* host : {"r0h1", "r0h2"}) rig.create(host, host, 512);
  rig.hosts["r0h0"].refuses = true;
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10");
  ASSERT_TRUE(rig.run_until([&] { return rig.cell->migrations().size() > 10; }, 900s));
  EXPECT_EQ(rig.job().failures_size(), 0);
  rig.hosts["r0h0"].refuses = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, ACanaryThatIsUnwellForAMomentSoaksAllOverAgain) {
  Rig rig(2, 4, 2048);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  ModelHosts::Host& canary = rig.hosts[rig.job().canary().hosts(0)];
  rig.run(50s);
  canary.cut = true;
  rig.run(5s);
  canary.cut = false;
  rig.run(59s);
  EXPECT_EQ(flashed_hosts(rig), 1U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, ACanaryThatCanTakeNoGuestGivesItsPlaceToTheNextHost) {
  for (const bool cordoned : {false, true}) {
    Rig rig(1, 4, 2048);
    for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
    if (!cordoned) rig.hosts["r0h0"].self.set_memory_pages(256 * kMiB / kPageBytes);
    rig.run(1s);
    rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
    ASSERT_TRUE(rig.run_until([&] { return patched_hosts(rig) == 1; }));
    if (cordoned) rig.command("cordon_host { host: 'r0h0' }");
    rig.run(60s);
    EXPECT_EQ(flashed_hosts(rig), 1U);
    ASSERT_TRUE(rig.run_until([&] { return flashed_hosts(rig) == 2; }, 10s));
    ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
    EXPECT_GT(rig.host(rig.job().canary().hosts(0)).vms(), 0U);
    EXPECT_EQ(patched_hosts(rig), 2U);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
  }
}

TEST(Rolls, APatchThatLeavesItsCanaryUnfitForEveryGuestHaltsTheRoll) {
  Rig rig(1, 4, 2048);
  rig.create("vm", "r0h3", 2000);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.hosts["r0h0"].self.set_memory_pages(1900 * kMiB / kPageBytes);
  rig.run(60s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("no guest fits it"));
  EXPECT_EQ(patched_hosts(rig), 1U);
}

TEST(Rolls, APatchThatLosesThePoolOfHugePagesHaltsTheRoll) {
  Rig rig(1, 4, 2048);
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.mutable_hypervisor()->set_qemu_version("7.2.19");
    host.self.mutable_census();
    host.self.add_nodes()->set_pool_mib(1024);
  }
  rig.run(1s);
  rig.create("vm", "r0h3", 1024, "machine {} regions {pages: 262144 page_kib: 2048}");
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.hosts["r0h0"].self.mutable_nodes(0)->clear_pool_mib();
  rig.run(60s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("no guest fits it"));
  EXPECT_EQ(patched_hosts(rig), 1U);
}

TEST(Rolls, APatchThatHidesMuchMemoryHaltsTheRoll) {
  for (const uint32_t mib : {256, 1024}) {
    Rig rig(1, 4, 2048);
    rig.create("vm", "r0h3", 512);
    rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
    ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
    rig.hosts["r0h0"].self.set_memory_pages(mib * kMiB / kPageBytes);
    rig.run(60s);
    EXPECT_TRUE(rig.job().halted());
    EXPECT_EQ(patched_hosts(rig), 1U);
  }
}

TEST(Rolls, ANewLeaderKnowsThatAGuestHasHungOnAHost) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 1000");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  ModelHosts::Host& canary = rig.hosts[rig.job().canary().hosts(0)];
  for (const bool is_second : {false, true}) {
    hang_a_guest(canary);
    rig.run(3s);
    canary.images.begin()->second.guest.clear_condition();
    rig.run(3s);
    EXPECT_EQ(rig.job().halted(), is_second);
    rig.elect();
    rig.run(10s);
  }
}

TEST(Rolls, AGuestThatHangsThroughAChangeOfLeaderHasHungOnce) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 1000");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  hang_a_guest(rig.hosts[rig.job().canary().hosts(0)]);
  rig.run(3s);
  rig.elect();
  rig.run(10s);
  EXPECT_FALSE(rig.job().halted());
}

TEST(Rolls, TheRollOfAFixSendsNoGuestToThePatchThatItReplaces) {
  Rig rig(1, 6, 8192);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5 max_hosts_down: 1");
  ModelHosts::Host& bad = await_later_host(rig);
  rig.hosts.kill_guest(bad, std::string(bad.images.begin()->first));
  rig.run(5s);
  rig.command("cancel_job: 'job'");
  rig.finish();
  rig.reboots_safe_hosts = false;
  std::string hosts;  // all but the empty ones, so that its canary has guests to move
  for (const auto& [name, host] : rig.hosts.hosts) {
    if (!host.images.empty() && &host != &bad) hosts += " hosts: '" + name + "'";
  }
  rig.submit("kind: rolling patch_level: 'fix' canary_hosts: 1" + hosts, "fix");
  rig.run(60s);
  const std::vector<api::Migration> moves = rig.cell->migrations({.job = "fix"});
  EXPECT_FALSE(moves.empty());
  for (const api::Migration& move : moves) {
    EXPECT_NE(rig.hosts[move.destination()].self.patch_level(), "new");
  }
}

// As after a store has gone back to before an operator's cordon.
TEST(Rolls, ACanaryWhoseCordonOnlyItsAgentRemembersIsNotWaitedFor) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  ASSERT_TRUE(rig.run_until([&] { return patched_hosts(rig) == 1; }));
  rig.hosts["r0h0"].self.set_cordoned(true);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, ACanaryThatLosesItsOnlyGuestToADeletionIsGivenAnother) {
  Rig rig(1, 4, 2048);
  for (const char* host : {"r0h1", "r0h2", "r0h3"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.command("delete_vm: 'r0h1'");
  rig.run(30s);
  EXPECT_EQ(rig.host("r0h0").vms(), 1U);
  EXPECT_FALSE(rig.finish().canary().soaked_empty());
}

TEST(Rolls, AnEmptySoakProvesNothingOnceARetryHasGuestsToMove) {
  Rig rig(1, 6, 2048);
  rig.create("vm", "r0h5", 512);
  rig.submit(kRoll + "canary_hosts: 2 soak_s: 60 max_hosts_down: 2 max_failed_hosts: 1");
  ASSERT_TRUE(rig.run_until([&] { return rig.vm("vm").host() != "r0h5"; }));
  rig.run(10s);
  const std::string loaded = rig.vm("vm").host();
  rig.hosts[loaded].self.set_patch_level("old");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().soaked_empty(); }));
  rig.command("retry_host: '" + loaded + "'");
  rig.run(5s);
  EXPECT_NE(rig.job().canary().state(), api::Canary::passed);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AnotherJobKeepsItsGuestsOffTheCanary) {
  Rig rig(1, 5, 4096);
  for (const char* host : {"r0h1", "r0h2", "r0h3", "r0h4"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.command("submit_job { id: 'urgent' request { hosts: 'r0h4' urgent: true } }");
  rig.run(20s);
  EXPECT_EQ(rig.host("r0h4").vms(), 0U);
  EXPECT_EQ(rig.host("r0h0").vms(), 1U);
}

TEST(Rolls, AHostThatIsRetriedDuringAnotherCanarysTrialWaitsItsTurn) {
  Rig rig(1, 4, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  rig.command("skip_host: 'r0h3'");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.command("retry_host: 'r0h3'");
  rig.run(10s);
  EXPECT_EQ(rig.host("r0h3").state(), api::in_service);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AnOverdueHostThatIsRetriedWhileAwayReturnsToService) {
  Rig rig(1, 1, 2048);
  rig.submit(kRoll + "patch_deadline_s: 20");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.hosts["r0h0"].cut = true;
  ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
  rig.command("retry_host: 'r0h0'");
  rig.command("resume_job: 'job'");
  rig.hosts["r0h0"].cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  rig.run(2s);
  EXPECT_EQ(rig.host("r0h0").state(), api::in_service);
}

TEST(Rolls, AHaltOutlastsItsLeaderAndIsLiftedOnlyOnceTheHostIsDealtWith) {
  Rig rig(2, 4, 2048);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.run(10s);
  const std::string canary = rig.job().canary().hosts(0);
  rig.hosts.kill_guest(rig.hosts[canary], rig.hosts[canary].images.begin()->first);
  rig.run(2s);
  rig.elect();
  rig.run(120s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("was lost on it"));
  EXPECT_TRUE(shows(rig, api::Concern::job_halted) && shows(rig, api::Concern::host_failed));
  EXPECT_EQ(patched_hosts(rig), 1U);
  EXPECT_EQ(rig.command("resume_job: 'job'").error().code(), Error::conflict);
  rig.command(fmt::format("skip_host: '{}'", canary));
  EXPECT_EQ(rig.command("resume_job: 'job'").job().state(), api::Job::running);
  const api::Job job = rig.finish();
  EXPECT_EQ(job.state(), api::Job::failed);
  EXPECT_EQ(job.reason(), fmt::format("1 guest lost; {} was skipped", canary));
}

TEST(Rolls, MoreCanariesThanHostsMayBeDownDoNotWaitForEverForGuests) {
  Rig rig(1, 5, 4096);
  for (const char* host : {"r0h2", "r0h3", "r0h4"}) rig.create(host, host, 512);
  rig.submit(kRoll + "canary_hosts: 2 soak_s: 5 max_hosts_down: 1");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, CanariesDoNotWaitForEverForGuestsThatFitNowhere) {
  Rig rig(1, 4, 2048);
  rig.create("small", "r0h2", 512);
  rig.create("large", "r0h3", 2048);
  for (const char* canary : {"r0h0", "r0h1"}) {
    rig.hosts[canary].self.set_memory_pages(1024 * kMiB / kPageBytes);
  }
  rig.run(1s);
  rig.submit(kRoll + "canary_hosts: 2 soak_s: 5");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

// The patch command may wait long for the host's lock, and is confirmed only then.
TEST(Rolls, APatchThatHasYetToStartIsCalledOffWhenItsJobHalts) {
  Rig rig(1, 1, 2048);
  rig.reboots_safe_hosts = false;
  rig.submit(kRoll);
  rig.run(5s);
  const Patch patch{HostId("r0h0"), Incarnation(rig.hosts["r0h0"].self.incarnation()),
                    JobId("job")};
  EXPECT_TRUE(rig.cell->confirm_patch(patch, rig.now));
  hear(rig, "halted: true held: 'hosts failed'");
  EXPECT_FALSE(rig.cell->confirm_patch(patch, rig.now));
  rig.reboots_safe_hosts = true;
  rig.run(30s);
  EXPECT_EQ(patched_hosts(rig), 0U);
  hear(rig, "part_is_through: true");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

// The simulator's seed 902073973, at e4f56af3.
TEST(Rolls, APatchIsCalledOffByTheVeryReportThatShowsAHang) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.reboots_safe_hosts = false;
  rig.run(30s);
  const api::Host next = rig.cell->hosts({.states = {"patching"}}).at(0);
  const Patch patch{HostId(next.id()), Incarnation(rig.hosts[next.id()].self.incarnation()),
                    JobId("job")};
  ASSERT_TRUE(rig.cell->confirm_patch(patch, rig.now));
  const std::string canary = rig.job().canary().hosts(0);
  hang_a_guest(rig.hosts[canary]);
  rig.cell->handle_report(rig.hosts.report(rig.hosts[canary]), rig.now);
  EXPECT_FALSE(rig.cell->confirm_patch(patch, rig.now));
}

// The simulator's seed 930137342, at 6a2bb694.
TEST(Rolls, AHostThatClaimsAGuestInMidPatchIsNotOpenedByACancellation) {
  Rig rig(1, 2, 2048, {.patch_command = true});
  rig.reboots_safe_hosts = false;
  rig.submit("kind: rolling hosts: 'r0h0' patch_level: 'new'");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r0h0").state() == api::patching; }));
  rig.run(1s);
  rig.depose();
  ModelHosts::Host& liar = rig.hosts["r0h0"];
  rig.hosts.power_off(liar);
  rig.hosts.power_on(liar);
  liar.self.set_stays_closed(false);
  liar.images["false"].guest.mutable_spec()->set_vm("false");
  rig.hosts["r0h1"].cut = true;  // so that the guest has nowhere to go
  rig.elect();
  rig.run(3s);
  rig.command("cancel_job: 'job'");
  rig.finish();
  rig.run(2s);
  EXPECT_EQ(rig.host("r0h0").state(), api::cordoned);
}

// The simulator's seed 915217244, at cd5ff09e.
TEST(Rolls, APatchWaitsUntilAFailureThatIsToleratedHasBeenRecorded) {
  Rig rig(1, 3, 2048);
  rig.reboots_safe_hosts = false;
  rig.hosts["r0h0"].self.set_patch_level("new");
  rig.run(1s);
  rig.submit(kRoll + "max_failed_hosts: 1");
  rig.run(10s);
  const Patch patch{HostId("r0h1"), Incarnation(rig.hosts["r0h1"].self.incarnation()),
                    JobId("job")};
  ASSERT_TRUE(rig.cell->confirm_patch(patch, rig.now));

  rig.hosts["r0h0"].self.set_patch_level("old");
  rig.cell->handle_report(rig.hosts.report(rig.hosts["r0h0"]), rig.now);
  EXPECT_FALSE(rig.cell->confirm_patch(patch, rig.now));
  EXPECT_EQ(rig.job().failures_size(), 1);
  rig.run(1s);
  EXPECT_TRUE(rig.cell->confirm_patch(patch, rig.now));
}

// The simulator's seed 900330218, at e4f56af3.
TEST(Rolls, AGuestWhoseLossWasRetractedHoldsTheRollIfItHangs) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 1000");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  const std::string canary = rig.job().canary().hosts(0);
  ModelHosts::Host& host = rig.hosts[canary];
  host.cut = true;
  rig.run(10s);
  rig.command(fmt::format("declare_dead {{ host: '{}' incarnation: {} }}", canary,
                          host.self.incarnation()));
  rig.run(5s);
  hang_a_guest(host);
  host.cut = false;
  rig.run(5s);
  rig.command(fmt::format("uncordon_host: '{}'", canary));
  rig.command("resume_job: 'job'");
  rig.run(5s);
  EXPECT_THAT(rig.job().held(), HasSubstr("unresponsive"));
}

TEST(Rolls, ARollOfSeveralCellsGoesOnOnlyWithFreshGoodNewsAndEndsWithTheLast) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.command("submit_job { id: 'job' cells: 'other' cells: 'cell' request { " + kRoll +
              "canary_hosts: 1 soak_s: 1 } }");
  const auto hear_for = [&](Duration duration, const std::string& part) {
    for (const Time end = rig.now + duration; rig.now < end;) hear(rig, part);
  };
  rig.run(30s);
  hear_for(30s, "canary { trying: '' }");
  hear_for(30s, "canary { proven: '' } held: 'a host is silent'");
  EXPECT_THAT(rig.job().reason(), HasSubstr("in cell other, a host is silent"));
  EXPECT_EQ(flashed_hosts(rig), 0U);
  hear_for(100s, "canary { proven: '' }");
  EXPECT_EQ(patched_hosts(rig), 3U);
  EXPECT_EQ(rig.job().state(), api::Job::running);
  hear(rig, "part_is_through: true");
  EXPECT_EQ(rig.job().state(), api::Job::completed);
}

// The next cell has taken over its ceilings by then.
TEST(Rolls, ACellThatGaveUpForWantOfRoomStartsNothingMore) {
  Rig rig(1, 2, 2048);
  rig.create("guest", "r0h0", 1536);
  rig.create("filler", "r0h1", 1536);
  rig.command(
      "submit_job { id: 'job' cells: 'cell' cells: 'other' request { kind: rolling hosts: 'r0h0' "
      "patch_level: 'new' must_fit: false } }");
  const auto hear_for = [&](Duration duration) {
    for (const Time end = rig.now + duration; rig.now < end;) hear(rig, "after_cell: 'cell'");
  };
  hear_for(60s);
  ASSERT_TRUE(rig.job().part_is_through());
  rig.command("delete_vm: 'filler'");
  hear_for(30s);
  rig.elect();
  hear_for(30s);
  EXPECT_EQ(rig.vm("guest").host(), "r0h0");
  EXPECT_EQ(flashed_hosts(rig), 0U);
  hear(rig, "part_is_through: true");
  EXPECT_EQ(rig.job().state(), api::Job::failed);
  EXPECT_THAT(rig.job().reason(), HasSubstr("fit nowhere"));
}

TEST(Rolls, ACellThatLostItsTurnWaitsForTheLaterCellsCanary) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.command("submit_job { id: 'job' cells: 'cell' cells: 'other' request { " + kRoll +
              "canary_hosts: 1 soak_s: 1000 } }");
  const auto hear_for = [&](Duration duration, const std::string& part) {
    for (const Time end = rig.now + duration; rig.now < end;) hear(rig, part);
  };
  hear_for(30s, "canary { trying: '' state: patching }");
  EXPECT_EQ(flashed_hosts(rig), 0U);
  hear_for(100s, "canary { trying: '' state: waiting }");
  EXPECT_EQ(flashed_hosts(rig), 1U);
}

TEST(Rolls, ACellWithACanaryOnTrialKeepsItsTurn) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.command("submit_job { id: 'job' cells: 'other' cells: 'cell' request { " + kRoll +
              "canary_hosts: 1 soak_s: 1000 } }");
  for (const Time end = rig.now + 100s; rig.now < end;) hear(rig, "canary {}");
  ASSERT_EQ(flashed_hosts(rig), 1U);
  hear(rig, "canary { trying: '' }");
  EXPECT_NE(rig.job().canary().state(), api::Canary::waiting);
}

TEST(Rolls, AnyPatchedHostThatIsUnwellHoldsTheRollUntilItIsWellOrHasFailed) {
  using Flaw = std::function<void(ModelHosts::Host&, bool)>;
  const Flaw silence = [](auto& host, bool on) { host.cut = on; };
  const Flaw fallback = [](auto& host, bool on) { host.self.set_over_fallback(on); };
  const Flaw hang = [](auto& host, bool on) {
    host.images.begin()->second.guest.mutable_condition()->set_trouble(
        on ? wire::GuestCondition::UNRESPONSIVE : wire::GuestCondition::NONE);
  };
  for (const Flaw& flaw : {silence, fallback, hang}) {
    for (const bool clears : {true, false}) {
      Rig rig(2, 6, 2048);
      populate(rig, 2);
      rig.submit(kRoll + "canary_hosts: 1 soak_s: 5 max_hosts_down: 2");
      ModelHosts::Host& host = await_later_host(rig);
      flaw(host, true);
      rig.run(2500ms);
      const size_t flashed = flashed_hosts(rig);
      rig.run(100s);
      rig.elect();
      rig.run(100s);
      EXPECT_THAT(rig.job().held(), HasSubstr(host.self.host()));
      EXPECT_TRUE(shows(rig, api::Concern::job_held));
      flaw(host, !clears);
      if (clears) {
        EXPECT_EQ(flashed_hosts(rig), flashed);
        EXPECT_EQ(rig.finish().state(), api::Job::completed);
        continue;
      }
      ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
      EXPECT_EQ(flashed_hosts(rig), flashed);
      flaw(host, false);
      rig.command(fmt::format("uncordon_host: '{}'", host.self.host()));
      rig.command("resume_job: 'job'");
      EXPECT_EQ(rig.finish().state(), api::Job::completed);
    }
  }
}

TEST(Rolls, EachKindOfHardwareHasItsOwnCanaryAndWidensOnlyOnProvenHosts) {
  Rig rig(2, 8, 4096);
  for (auto& [name, host] : rig.hosts.hosts) host.self.add_labels("hardware=" + host.self.rack());
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 60");
  rig.run(55s);
  EXPECT_EQ(flashed_hosts(rig), 1U);
  rig.run(60s);
  EXPECT_EQ(flashed_hosts(rig), 1U + 2 + 1);
  EXPECT_NE(rig.host(rig.job().canary().hosts(0)).rack(),
            rig.host(rig.job().canary().hosts(1)).rack());
  rig.run(60s);
  EXPECT_EQ(flashed_hosts(rig), 8U + 1 + 2);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AGuestThatWasSickBeforehandIsNoHostsFault) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  hang_a_guest(rig.hosts["r0h0"]);
  rig.run(1s);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  rig.hosts["r0h0"].self.set_patch_level("new");
  EXPECT_EQ(rig.finish().failures_size(), 0);
  EXPECT_EQ(patched_hosts(rig), 3U);
}

// As when the host was flashed by hand, or the store has gone back to before its patch.
TEST(Rolls, AGuestThatHangsOnThePatchHoldsARollThatHasNoRecordOfIt) {
  for (const bool before_the_roll : {true, false}) {
    Rig rig(1, 4, 2048);
    populate(rig, 1);
    if (!before_the_roll) rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
    rig.hosts["r0h3"].self.set_patch_level("new");
    hang_a_guest(rig.hosts["r0h3"]);
    rig.run(1s);
    if (before_the_roll) rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
    rig.run(60s);
    EXPECT_THAT(rig.job().held(), HasSubstr("r0h3"));
    EXPECT_EQ(flashed_hosts(rig), 1U);
  }
}

TEST(Rolls, ANewLeaderKnowsThatASilentPilotHostHasThePatch) {
  Rig rig(2, 3, 2048);
  populate(rig, 1);
  rig.hosts["r0h0"].self.set_patch_level("new");
  rig.run(1s);
  rig.hosts["r0h0"].cut = true;
  rig.run(5s);
  rig.submit("kind: rolling hosts: 'r1' patch_level: 'new'");
  rig.elect();
  rig.run(60s);
  EXPECT_EQ(flashed_hosts(rig), 1U);
  rig.hosts["r0h0"].cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, ACanaryThatIsNeverWellForLongFails) {
  Rig rig(1, 4, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 600");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  ModelHosts::Host& canary = rig.hosts[rig.job().canary().hosts(0)];
  for (int turn = 0; turn < 20; ++turn) {
    canary.cut = !canary.cut;
    rig.run(20s);
  }
  EXPECT_TRUE(rig.job().halted());
}

TEST(Rolls, ACanaryThatIsNeverWellForItsWholeSoakFails) {
  Rig rig(1, 4, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 200 patch_deadline_s: 600");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  ModelHosts::Host& canary = rig.hosts[rig.job().canary().hosts(0)];
  for (int turn = 0; turn < 9; ++turn) {
    EXPECT_FALSE(rig.job().halted());
    rig.run(100s);
    canary.cut = true;
    rig.run(5s);
    canary.cut = false;
  }
  EXPECT_THAT(rig.job().reason(), HasSubstr("never well"));
}

TEST(Rolls, TheLastHostSoaksTooAndAPilotWithoutGuestsSaysWhatItProves) {
  for (const bool freezes : {true, false}) {
    Rig rig(1, 3, 2048);
    populate(rig, 1);
    rig.submit("kind: rolling hosts: 'r0h0' patch_level: 'new' canary_hosts: 1 soak_s: 100");
    rig.run(90s);
    EXPECT_THAT(rig.job().reason(), HasSubstr("its last hosts soak"));
    rig.hosts["r0h0"].cut = freezes;
    rig.run(400s);
    EXPECT_EQ(rig.job().state(), freezes ? api::Job::paused : api::Job::completed);
    EXPECT_THAT(rig.job().reason(), HasSubstr(freezes ? "silent" : "only that the patch boots"));
  }
}

TEST(Rolls, ARollSaysThatItWaitsForAnEarlierPatchCommand) {
  Rig rig(1, 3, 2048, {.patch_command = true});
  rig.reboots_safe_hosts = false;
  rig.submit(kRoll + "canary_hosts: 1");
  rig.run(10s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("an earlier patch command"));
  const std::string host = rig.job().canary().hosts(0);
  ASSERT_TRUE(rig.cell->confirm_patch(
      {HostId(host), Incarnation(rig.hosts[host].self.incarnation()), JobId("job")}, rig.now));
  EXPECT_EQ(rig.job().reason(), "");
}

TEST(Rolls, ACellThatRegainsItsTurnWaitsUntilALaterCellMustHaveHeard) {
  Rig rig(1, 3, 2048);
  rig.command("submit_job { id: 'job' cells: 'cell' cells: 'other' request { " + kRoll +
              "canary_hosts: 1 soak_s: 1000 } }");
  for (int i = 0; i < 5; ++i) hear(rig, "canary { trying: '' state: waiting }");
  for (int i = 0; i < 100; ++i) hear(rig, "canary { trying: '' state: patching }");
  EXPECT_EQ(flashed_hosts(rig), 0U);
}

TEST(Rolls, ALostGuestStillCountsOnceItHasBeenDeleted) {
  Rig rig(1, 4, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5 max_failed_hosts: -1");
  ModelHosts::Host& host = await_later_host(rig);
  const std::string uid = host.images.begin()->first;
  rig.command("pause_job: 'job'");
  rig.hosts.kill_guest(host, uid);
  rig.run(2s);
  rig.command("delete_vm: '" + uid + "'");
  rig.command("resume_job: 'job'");
  EXPECT_EQ(rig.finish().reason(), "1 guest lost");
}

TEST(Rolls, ARescueAndACancellationDoNotClearThePatch) {
  Rig rig(1, 6, 4096);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5 max_hosts_down: 1");
  ModelHosts::Host& bad = await_later_host(rig);
  rig.hosts.kill_guest(bad, std::string(bad.images.begin()->first));
  rig.run(5s);
  rig.submit(fmt::format("hosts: '{}' urgent: true", bad.self.host()), "rescue");
  rig.finish("rescue");
  rig.command("cancel_job: 'job'");
  EXPECT_THAT(rig.finish().held(), HasSubstr("was lost"));
}

TEST(Rolls, AHostThatGoesBackToItsOldLevelFails) {
  Rig rig(1, 6, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  ModelHosts::Host& host = await_later_host(rig);
  host.self.set_patch_level("old");
  rig.run(5s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("went back to level 'old'"));
}

TEST(Rolls, ARescueTakesTheSuspectPatchOnlyIfNothingElseHasRoomAndSaysSo) {
  for (const bool has_room : {true, false}) {
    Rig rig(1, 6, 4096);
    populate(rig, 3);
    rig.submit(kRoll + "canary_hosts: 1 soak_s: 1 max_hosts_down: 1");
    ModelHosts::Host& bad = await_later_host(rig);
    ASSERT_TRUE(rig.run_until([&] { return bad.images.size() > 1; }));
    rig.command("pause_job: 'job'");
    rig.run(20s);
    rig.hosts.kill_guest(bad, std::string(bad.images.begin()->first));
    rig.run(5s);
    const std::string survivor = bad.images.begin()->first;
    for (const auto& [name, host] : rig.hosts.hosts) {
      if (!has_room && host.self.patch_level() != "new")
        rig.command("cordon_host { host: '" + name + "' }");
    }
    rig.submit(fmt::format("hosts: '{}' urgent: true", bad.self.host()), "rescue");
    EXPECT_EQ(rig.finish("rescue").reason().find("in doubt") == std::string::npos, has_room);
    EXPECT_EQ(rig.host(rig.vm(survivor).host()).patch_level() != "new", has_room);
  }
}

TEST(Rolls, ARollGoesNoWiderThanItsWindowNeeds) {
  for (const auto& [window_s, width] : {std::pair(2000, 1U), std::pair(40, 4U)}) {
    Rig rig(2, 12, 2048);
    rig.command("submit_job { id: 'job' max_hosts_down: 4 request { " + kRoll +
                "canary_hosts: 1 patch_deadline_s: 30 } }");
    rig.command(fmt::format("change_job {{ job: 'job' change {{ not_after: {} }} }}",
                            rig.job().created_at() + window_s));
    size_t most = 0;
    rig.after_step = [&] { most = std::max(most, flashed_hosts(rig) - patched_hosts(rig)); };
    rig.run_until([&] { return rig.job().state() != api::Job::running; });
    EXPECT_EQ(most, width);
  }
}

TEST(Rolls, ADestinationThatRefusesGuestAfterGuestDoesNotStopAnEvacuation) {
  Rig rig(1, 3, 8192);
  for (int i = 0; i < 6; ++i) rig.create(fmt::format("vm{}", i), "r0h0", 512);
  rig.create("big", "r0h2", 4096);
  rig.hosts["r0h1"].refuses = true;
  rig.submit("hosts: 'r0h0'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, AHostLeftInMidPatchIsShownAsNeitherSafeNorDead) {
  for (const bool is_off : {false, true}) {
    Rig rig(1, 2, 2048, {.power_probe = true});
    rig.reboots_safe_hosts = false;
    rig.submit(kRoll + "max_hosts_down: 1");
    rig.run(5s);
    ASSERT_TRUE(rig.host("r0h0").safe_to_reboot());
    if (is_off) rig.hosts.power_off(rig.hosts["r0h0"]);
    rig.command("cancel_job: 'job'");
    rig.run(10s);
    EXPECT_EQ(rig.host("r0h0").state(), api::cordoned);
    EXPECT_FALSE(rig.host("r0h0").safe_to_reboot());
  }
}

TEST(Rolls, AHostThatClaimsAGuestInMidPatchIsNotOpened) {
  for (const bool has_command : {false, true}) {
    Rig rig(1, 2, 2048, {.patch_command = has_command});
    rig.reboots_safe_hosts = false;
    rig.submit(kRoll + "max_hosts_down: 1");
    rig.run(5s);
    ModelHosts::Host& host = rig.hosts["r0h0"];
    host.draining = false;
    host.self.clear_safe_to_reboot();
    host.self.clear_stays_closed();  // its disk was replaced
    wire::GuestReport& claim = host.images["made-up"].guest;
    claim.mutable_spec()->set_vm("made-up");
    claim.mutable_spec()->set_pages(256);
    claim.mutable_spec()->set_vcpus(1);
    claim.set_generation(1);
    claim.set_state(wire::GuestReport::RUNNING);
    rig.run(1s);
    rig.command("cancel_job: 'job'");
    rig.run(10s);
    EXPECT_EQ(rig.host("r0h0").state(), api::cordoned) << has_command;
  }
}

TEST(Rolls, AHostThatWasEvacuatedIsPatchedAndStaysEmpty) {
  Rig rig(1, 4, 4096);
  populate(rig, 1);
  rig.submit("hosts: 'r0h3'", "repair");
  ASSERT_EQ(rig.finish("repair").state(), api::Job::completed);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 5");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(patched_hosts(rig), 4U);
  EXPECT_EQ(rig.host("r0h3").vms(), 0U);
  EXPECT_NE(rig.host("r0h3").state(), api::in_service);
}

TEST(Rolls, APatchThatHangsAGuestOnceOnEveryHostHaltsTheRoll) {
  Rig rig(2, 6, 2048);
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 10 max_hosts_down: 1");
  std::map<std::string, Time> struck;
  rig.after_step = [&] {
    for (auto& [name, host] : rig.hosts.hosts) {
      if (host.self.patch_level() != "new" || host.images.empty()) continue;
      wire::GuestReport& guest = host.images.begin()->second.guest;
      if (guest.state() != wire::GuestReport::RUNNING) continue;
      const bool hangs = rig.now < struck.try_emplace(name, rig.now).first->second + 3s;
      for (auto& [vm, image] : host.images) image.guest.clear_condition();
      if (hangs) guest.mutable_condition()->set_trouble(wire::GuestCondition::UNRESPONSIVE);
    }
  };
  ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
  EXPECT_THAT(rig.job().reason(), HasSubstr("as on many hosts"));
  EXPECT_EQ(struck.size(), 2U);
  EXPECT_EQ(flashed_hosts(rig), 2U);
}

// Returns the canary, once several guests have arrived on it.
ModelHosts::Host& await_full_canary(Rig& rig) {
  populate(rig, 2);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 30");
  EXPECT_TRUE(rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; }));
  rig.run(10s);
  ModelHosts::Host& host = rig.hosts[rig.job().canary().hosts(0)];
  EXPECT_GE(host.images.size(), 2U);
  return host;
}

void trouble_all(ModelHosts::Host& host, wire::GuestCondition::Trouble trouble) {
  for (auto& [vm, image] : host.images) image.guest.mutable_condition()->set_trouble(trouble);
}

TEST(Rolls, GuestsThatHungTogetherFailTheirHostThoughTheLeaderHasChanged) {
  Rig rig(1, 3, 2048);
  ModelHosts::Host& host = await_full_canary(rig);
  trouble_all(host, wire::GuestCondition::UNRESPONSIVE);
  rig.run(2s);
  EXPECT_THAT(rig.job().held(), HasSubstr("unresponsive"));
  trouble_all(host, wire::GuestCondition::NONE);
  rig.elect();
  rig.run(200s);
  EXPECT_TRUE(rig.job().halted());
  EXPECT_THAT(rig.job().reason(), HasSubstr("several guests hung"));
  EXPECT_EQ(flashed_hosts(rig), 1U);
  rig.command(fmt::format("uncordon_host: '{}'", host.self.host()));
  rig.command("resume_job: 'job'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Rolls, GuestsThatWaitedForTheirHostOrTheirAgentCountAsOneMishap) {
  for (const bool stalls : {true, false}) {
    Rig rig(1, 3, 2048);
    ModelHosts::Host& host = await_full_canary(rig);
    host.cut = stalls;
    rig.run(5s);
    trouble_all(host, stalls ? wire::GuestCondition::UNRESPONSIVE : wire::GuestCondition::STOPPED);
    host.cut = false;
    ASSERT_TRUE(
        rig.run_until([&] { return rig.job().held().find("unresponsive") != std::string::npos; }));
    rig.run(1s);
    trouble_all(host, wire::GuestCondition::NONE);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
  }
}

TEST(Rolls, AFreezeCountsThoughTheLeaderChangesBeforeItEnds) {
  Rig rig(2, 4, 2048);
  populate(rig, 1);
  rig.submit(kRoll + "canary_hosts: 1 soak_s: 30");
  std::set<std::string> frozen;
  rig.run_until(
      [&] {
        for (auto& [name, host] : rig.hosts.hosts) {
          if (!rig.host(name).patched() || !frozen.insert(name).second) continue;
          host.cut = true;
          rig.run(5s);
          rig.elect();
          rig.run(1s);
          host.cut = false;
          rig.run(2s);
        }
        return rig.job().state() != api::Job::running;
      },
      1000s);
  EXPECT_TRUE(rig.job().halted());
  EXPECT_EQ(patched_hosts(rig), 2U);
}

TEST(Rolls, APatchThatFreezesEachHostOnceHaltsTheRollButASwitchsRebootDoesNot) {
  for (const bool whole_rack : {false, true}) {
    Rig rig(2, 4, 2048);
    populate(rig, 1);
    rig.submit(kRoll + "canary_hosts: 1 soak_s: 30");
    std::set<std::string> frozen;
    rig.run_until(
        [&] {
          for (auto& [name, host] : rig.hosts.hosts) {
            if (!rig.host(name).patched() || !frozen.insert(name).second) continue;
            const auto cut = [&](bool is_cut) {
              for (auto& [id, one] : rig.hosts.hosts) {
                if (&one == &host || (whole_rack && one.self.rack() == host.self.rack()))
                  one.cut = is_cut;
              }
            };
            cut(true), rig.run(6s), cut(false), rig.run(1s);
          }
          return rig.job().state() != api::Job::running;
        },
        1000s);
    EXPECT_EQ(rig.job().halted(), !whole_rack);
    EXPECT_EQ(patched_hosts(rig), whole_rack ? 8U : 2U);
  }
}

TEST(Rolls, AHostThatIsRetriedAfterItsCellsTurnWaitsUntilTheOthersAreThrough) {
  Rig rig(1, 2, 2048);
  rig.hosts["r0h1"].cut = true;
  rig.command("submit_job { id: 'job' cells: 'cell' cells: 'other' takes_turns: true request { " +
              kRoll + "max_hosts_down: 1 } }");
  const auto hear_for = [&](Duration duration, const std::string& part) {
    for (const Time end = rig.now + duration; rig.now < end;) hear(rig, part);
  };
  rig.command("skip_host: 'r0h1'");
  hear_for(30s, "after_cell: 'cell'");
  ASSERT_TRUE(rig.job().part_is_through());
  rig.hosts["r0h1"].cut = false;
  rig.command("retry_host: 'r0h1'");
  hear_for(30s, "");
  rig.elect();
  hear_for(30s, "");
  EXPECT_EQ(flashed_hosts(rig), 1U);
  EXPECT_THAT(rig.job().reason(), HasSubstr("waits until the others are through"));
  hear_for(30s, "part_is_through: true");
  EXPECT_EQ(patched_hosts(rig), 2U);
  EXPECT_EQ(rig.job().state(), api::Job::completed);
}

TEST(Rolls, OneThatHasHaltedInAnotherCellStartsNothing) {
  Rig rig(1, 3, 2048);
  populate(rig, 1);
  rig.command("submit_job { id: 'job' cells: 'cell' cells: 'other' request { " + kRoll + "} }");
  for (int times = 0; times < 100; ++times) hear(rig, "state: paused halted: true");
  EXPECT_TRUE(rig.cell->migrations().empty());
  for (int times = 0; times < 400; ++times) hear(rig, "");
  EXPECT_EQ(patched_hosts(rig), 3U);
}

TEST(Rolls, AJobThatGetsNowhereSaysSo) {
  Rig rig(1, 2, 2048, {.stuck_job = 20s});
  rig.create("vm", "r0h0", 512);
  rig.hosts["r0h1"].refuses = true;
  rig.submit("hosts: 'r0h0'");
  rig.run(25s);
  EXPECT_TRUE(rig.job().stuck());
  EXPECT_TRUE(shows(rig, api::Concern::job_stuck) && shows(rig, api::Concern::moves_keep_failing));
}

TEST(Rules, ABudgetHoldsAcrossAChangeOfLeader) {
  Rig rig(2, 4, 4096);
  populate(rig, 2, "labels: 'app=db'");
  const std::string rules = "budgets { name: 'one' for_each: 'app' max_moving: 2 }";
  set_rules(rig, rules);
  size_t most = 0;
  rig.after_step = [&] {
    size_t moving = 0;
    for (const auto& [name, host] : rig.hosts.hosts) {
      for (const auto& [vm, image] : host.images) moving += image.outbound.has_value();
    }
    most = std::max(most, moving);
  };
  rig.submit("hosts: 'r0' fill: true");
  rig.await("r0h0-0", wire::GuestReport::FROZEN);
  rig.elect();
  set_rules(rig, rules);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_EQ(most, 2U);
}

// The steps of the cells' claims interleave at random, and leaders change between any two.
TEST(Rules, ABudgetHoldsAcrossCells) {
  struct Claimant {
    Rig rig{2, 3, 4096, {.budgets_span_cells = true}};
    std::optional<api::BudgetPlaces> elsewhere;
    size_t next_to_ask = 0;
  };
  const std::string rules = "budgets { name: 'all' max_moving: 2 }";
  std::array<Claimant, 3> cells;
  for (Claimant& cell : cells) {
    populate(cell.rig, 2);
    set_rules(cell.rig, rules);
    cell.rig.submit("hosts: 'r0' fill: true");
  }
  const auto take_a_step = [&](Claimant& cell) {
    if (!cell.elsewhere) {
      const api::BudgetPlaces claim = cell.rig.cell->claim_budgets();
      if (!claim.places().empty()) cell.elsewhere.emplace().set_claim(claim.claim());
      cell.next_to_ask = 0;
    } else if (cell.next_to_ask == cells.size()) {
      cell.rig.cell->settle_budgets(*std::exchange(cell.elsewhere, std::nullopt));
    } else if (const Claimant& other = cells[cell.next_to_ask++]; &other != &cell) {
      if (!other.rig.cell->ready()) cell.elsewhere->set_incomplete(true);
      const api::BudgetPlaces held = other.rig.cell->held_budgets();
      for (const auto& [group, places] : held.places()) {
        (*cell.elsewhere->mutable_places())[group] += places;
      }
    }
  };
  const auto has_ended = [](const Claimant& cell) { return cell.rig.job().ended_at() > 0; };
  std::mt19937_64 random(1);
  size_t most = 0;
  for (int step = 0; step < 20'000 && !std::ranges::all_of(cells, has_ended); ++step) {
    size_t moving = 0;
    for (Claimant& cell : cells) {
      if (random() % (cell.elsewhere ? 2 : 20) == 0) take_a_step(cell);
      if (random() % 200 == 0) {
        cell.rig.elect();
        set_rules(cell.rig, rules);
      }
      cell.rig.step();
      for (const auto& [name, host] : cell.rig.hosts.hosts) {
        for (const auto& [vm, image] : host.images) {
          moving += image.guest.state() == wire::GuestReport::SPLIT;
        }
      }
    }
    most = std::max(most, moving);
  }
  for (const Claimant& cell : cells) EXPECT_EQ(cell.rig.job().state(), api::Job::completed);
  EXPECT_EQ(most, 2U);
}

TEST(Rules, ACellThatMayNotKnowAllOfItsMovesSaysSo) {
  Rig rig(2, 2, 4096);
  rig.hosts["r0h0"].cut = rig.hosts["r0h1"].cut = true;
  const auto is_unsure = [&] { return rig.run(5s), rig.cell->held_budgets().incomplete(); };
  rig.elect();
  EXPECT_TRUE(is_unsure());
  rig.store.clear();
  rig.elect();
  EXPECT_TRUE(is_unsure());
  rig.hosts["r0h0"].cut = false;
  EXPECT_FALSE(is_unsure());
}

TEST(Rules, TheDryRunRespectsPolicies) {
  Rig rig(2, 2, 4096);
  rig.create("pinned", "r0h0", 512);
  rig.create("far", "r0h0", 512);
  set_rules(rig, R"(policies { name: 'stay' selector: 'name=pinned' never_move: true }
                    policies { name: 'rest' hosts: 'name=r1h1' })");
  const api::Plan plan = rig.submit("hosts: 'r0h0' dry_run: true").plan();
  ASSERT_EQ(plan.moves_size(), 1);
  EXPECT_EQ(plan.moves(0).destination(), "r1h1");
  EXPECT_THAT(plan.unplaced(0).reason(), ::testing::StartsWith("the policy stay forbids"));
}

TEST(Rolls, TheLimitOfLostGuestsOfAnOlderReleaseToleratesNoFailedHost) {
  api::JobRequest request;
  ASSERT_TRUE(request.ParseFromString("\xb8\x01\x03"));  // field 23 is 3
  EXPECT_EQ(request.max_failed_hosts(), 0);
}

}  // namespace
}  // namespace ferry::fleet::testing
