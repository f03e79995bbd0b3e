// No canary's place is freed without a soak, on a whole Cell.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::soaks {
namespace {

using ::testing::HasSubstr;

std::string roll(const std::string& hosts = "all") {
  return "kind: rolling hosts: '" + hosts + "' patch_level: 'new' canary_hosts: 1 soak_s: 30 ";
}

size_t count_flashed(const Rig& rig) {
  return std::ranges::count_if(rig.hosts.hosts, [](const auto& entry) {
    return !entry.second.powered || entry.second.self.patch_level() == "new";
  });
}

bool await_soak(Rig& rig) {
  return rig.run_until([&] { return rig.job().canary().state() == api::Canary::soaking; });
}

void keep_off_canaries(Rig& rig, const std::string& selector) {
  api::Rules rules;
  api::Rules::Policy& policy = *rules.add_policies();
  policy.set_name("production");
  policy.set_selector(selector);
  policy.set_never_canary(true);
  rig.cell->set_rules(rules);
}

wire::GuestCondition& condition(Rig& rig, const std::string& host, const std::string& vm) {
  return *rig.hosts[host].images.at(vm).guest.mutable_condition();
}

TEST(Soaks, ARollWhoseHostsMayGetNoGuestGoesOnOnlyByEmptySoaks) {
  for (const bool is_cordoned : {false, true}) {
    Rig rig(2, 7, 2048);
    for (const auto& [name, host] : rig.hosts.hosts) {
      if (host.self.rack() != "r0") continue;
      rig.create(name, name, 512);
      if (is_cordoned) rig.command("cordon_host { host: '" + name + "' }");
    }
    const Time start = rig.now;
    rig.submit(roll("r0") + (is_cordoned ? "" : "destination_selector: 'rack=r1'"));
    for (const size_t flashed : {1, is_cordoned ? 2 : 3}) {
      ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) >= flashed; }));
      rig.run(25s);
      EXPECT_EQ(count_flashed(rig), flashed);
    }
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_THAT(rig.job().reason(), HasSubstr("proves only that the patch boots"));
    EXPECT_LT(rig.now - start, (is_cordoned ? 9 : 5) * 30s);
    // Seven soaks in a row, or three. Each follows a patch of 5 s.
    EXPECT_NEAR(to_seconds(rig.now - start) / (is_cordoned ? 7 : 3), 37, 2);
  }
}

// The canary's guest is lost as it leaves, and the next one does not fit beside its image.
TEST(Soaks, ACanaryAwaitsNoRoomFromAnImageThatItKeeps) {
  Rig rig(1, 4, 1024);
  rig.create("first", "r0h1", 768);
  rig.create("second", "r0h2", 768);
  rig.submit(roll("r0h0") + "hosts: 'r0h1' hosts: 'r0h2' max_failed_hosts: -1");
  ASSERT_TRUE(await_soak(rig));
  const std::string lost = rig.hosts["r0h0"].images.begin()->first;
  rig.submit("kind: migrate destination: 'r0h3' vm: '" + lost + "'", "move");
  rig.hosts.pages_per_step = 1024;
  rig.hosts.power_off(rig.await(lost, wire::GuestReport::SPLIT));
  rig.run(5s);
  rig.command("declare_dead { host: 'r0h3' }");
  ASSERT_EQ(&rig.await(lost, wire::GuestReport::KEPT), &rig.hosts["r0h0"]);
  EXPECT_TRUE(rig.run_until([&] { return count_flashed(rig) == 3; }, 60s));  // r0h3 is off
}

// A retry empties r0h0 while r0h1 is the canary, and no other guest may go there.
TEST(Soaks, AMoveToAHostThatAwaitsTheCanaryDoesNotKeepThatSoakingForEver) {
  Rig rig(1, 3, 2048);
  rig.create("web", "r0h2", 512);
  rig.create("gold", "r0h2", 512);
  keep_off_canaries(rig, "name=gold");
  rig.submit(roll());
  ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) == 1; }));
  rig.hosts["r0h0"].self.set_memory_pages(1);
  ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
  rig.hosts["r0h0"].self.set_memory_pages(rig.hosts["r0h1"].self.memory_pages());
  rig.command("skip_host: 'r0h0'");
  rig.command("resume_job: 'job'");
  ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) == 2; }));
  rig.command("retry_host: 'r0h0'");
  rig.submit("kind: migrate vm: 'web' destination: 'r0h0'", "move");
  EXPECT_TRUE(rig.run_until([&] { return rig.job("move").ended_at() > 0; }, 400s));
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
}

TEST(Soaks, ACordonOfAFewSecondsLeavesTheCanaryItsPlace) {
  Rig rig(1, 3, 2048);
  rig.create("vm", "r0h2", 512);
  rig.submit(roll());
  ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) == 1; }));
  rig.command("cordon_host { host: 'r0h0' }");
  rig.run(20s);
  rig.command("uncordon_host: 'r0h0'");
  rig.run(29s);
  EXPECT_EQ(count_flashed(rig), 1U);
  EXPECT_EQ(rig.vm("vm").host(), "r0h0");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Soaks, ASuspendedGuestProvesNothing) {
  for (const bool any_runs : {true, false}) {
    Rig rig(1, 3, 2048);
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.mutable_hypervisor()->set_qemu_version("7.2.19");
      host.self.mutable_census();
    }
    rig.run(1s);
    rig.create("idle", "r0h1", 256, "machine {}");
    if (any_runs) rig.create("web", "r0h2", 512);
    rig.after_step = [&] {
      for (const auto& [name, host] : rig.hosts.hosts) {
        if (host.images.contains("idle")) condition(rig, name, "idle").set_suspended(true);
      }
    };
    rig.run(1s);
    rig.submit(roll());
    ASSERT_TRUE(await_soak(rig));
    EXPECT_EQ(rig.hosts["r0h0"].images.contains("web"), any_runs);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_EQ(rig.job().reason().empty(), any_runs) << rig.job().reason();
  }
}

TEST(Soaks, ARestartFailsTheCanaryThoughItsGuestIsSplitOrTheCellHasNoLeader) {
  for (const std::string form : {"split", "election", "shutdown"}) {
    Rig rig(1, 2, 4096);
    rig.create("vm", "r0h1", 2048);
    rig.submit(roll());
    rig.await("vm", wire::GuestReport::SPLIT);
    if (form != "split") {
      ASSERT_TRUE(await_soak(rig));
      rig.depose();
    }
    wire::GuestCondition& guest = condition(rig, "r0h0", "vm");
    form == "shutdown" ? guest.set_trouble(guest.SHUT_DOWN) : guest.set_reboots(1);
    if (form != "split") rig.elect();
    rig.run(60s);
    EXPECT_THAT(rig.job().reason(), HasSubstr("vm rebooted or shut down on it")) << form;
    EXPECT_EQ(count_flashed(rig), 1U);
  }
}

TEST(Soaks, RebootsOnOtherHostsAreNotHeldAgainstTheCanary) {
  Rig rig(1, 2, 4096);
  rig.hosts.precopies = true;
  rig.create("vm", "r0h1", 2048);
  rig.submit(roll());
  ASSERT_TRUE(await_soak(rig));
  rig.command("pause_job: 'job'");
  rig.submit("kind: migrate vm: 'vm'", "away");
  ASSERT_EQ(rig.finish("away").state(), api::Job::completed);
  condition(rig, "r0h1", "vm").set_reboots(1);
  rig.run(2s);
  rig.command("resume_job: 'job'");
  rig.await("vm", wire::GuestReport::INCOMING);
  for (const char* host : {"r0h0", "r0h1"}) condition(rig, host, "vm").set_reboots(2);
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
}

TEST(Soaks, ACanaryWhoseReportsAreLateKeepsItsGuestAndItsPlace) {
  Rig rig(1, 3, 2048);
  rig.create("web", "r0h1", 512);
  rig.create("confined", "r0h1", 256, "host_selector: 'name!=r0h0'");
  rig.submit(roll("r0h0") + "hosts: 'r0h1'");
  rig.await("web", wire::GuestReport::SPLIT).lags = true;
  rig.run(1200ms);
  rig.hosts["r0h0"].lags = false;
  rig.run(28s);
  EXPECT_EQ(count_flashed(rig), 1U);
  EXPECT_EQ(rig.finish().reason(), "");
}

TEST(Soaks, TheTimesOfShortLivedGuestsAddUp) {
  Rig rig(1, 2, 2048);
  rig.submit(roll());
  ASSERT_TRUE(await_soak(rig));
  for (const std::string name : {"a", "b", "c"}) {
    EXPECT_EQ(count_flashed(rig), 1U);
    rig.create(name, "r0h0", 256);
    rig.run(12s);
    rig.command("delete_vm: '" + name + "'");
    rig.run(1s);
  }
  EXPECT_EQ(rig.job().canary().proven_size(), 1);
}

TEST(Soaks, MovesBetweenOtherHostsDoNotStartAnEmptyOneAgain) {
  Rig rig(2, 2, 2048);
  rig.create("other", "r1h0", 512, "host_selector: 'rack=r1'");
  rig.submit(roll("r0"));
  for (const char* id : {"a", "b", "c", "d", "e"}) {
    rig.run(10s);
    rig.submit("kind: migrate vm: 'other'", id);
  }
  EXPECT_EQ(count_flashed(rig), 2U);
}

TEST(Soaks, ACanaryThatGaveWayPassesIfNoOtherHostCanBeEmptiedWithoutIt) {
  Rig rig(1, 3, 2048);
  for (const char* host : {"r0h1", "r0h2"}) rig.create(host, host, 1536);
  rig.create("test", "r0h1", 128, "host_selector: 'name!=r0h0'");
  keep_off_canaries(rig, "name!=test");
  for (const std::string host : {"r0h1", "r0h2"})
    rig.command("cordon_host { host: '" + host + "' }");
  rig.run(1s);
  rig.submit(roll());
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  for (const std::string host : {"r0h1", "r0h2"}) rig.command("uncordon_host: '" + host + "'");
  rig.run(30s);
  EXPECT_EQ(rig.host("r0h0").vms(), 0U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
}

TEST(Soaks, TheCanaryOfACancelledRollIsStillOneAndSoaksInTheNext) {
  Rig rig(1, 3, 2048);
  for (const char* host : {"r0h1", "r0h2"}) rig.create(host, host, 512);
  keep_off_canaries(rig, "name");
  rig.submit(roll());
  ASSERT_TRUE(await_soak(rig));
  rig.command("cancel_job: 'job'");
  rig.run(2s);
  rig.elect();
  keep_off_canaries(rig, "name");
  rig.run(5s);
  const std::string create = "create_vm { id: 'new' memory_mib: 256 host: 'r0h0' }";
  EXPECT_THAT(rig.command(create).error().message(), HasSubstr("is a canary"));
  rig.submit(roll(), "again");
  rig.run(29s);
  EXPECT_EQ(count_flashed(rig), 1U);
  EXPECT_EQ(rig.host("r0h0").vms(), 0U);
  EXPECT_EQ(rig.finish("again").state(), api::Job::completed);
  EXPECT_FALSE(rig.command(create).has_error());
}

TEST(Soaks, TheCanaryOfAFailedRollIsStillOne) {
  Rig rig(1, 2, 2048);
  rig.create("vm", "r0h1", 512);
  rig.create("pinned", "r0h1", 512, "host_selector: 'name=r0h1'");
  rig.command("cordon_host { host: 'r0h0' }");
  rig.submit(roll());
  ASSERT_EQ(rig.finish().state(), api::Job::failed);
  ASSERT_EQ(count_flashed(rig), 1U);
  rig.command("uncordon_host: 'r0h0'");
  keep_off_canaries(rig, "name");
  rig.run(2s);
  const std::string create = "create_vm { id: 'new' memory_mib: 256 host: 'r0h0' }";
  EXPECT_THAT(rig.command(create).error().message(), HasSubstr("is a canary"));
}

TEST(Soaks, TheRescueOfACanaryHaltsItsRoll) {
  Rig rig(1, 4, 2048);
  rig.create("vm", "r0h3", 512);
  rig.submit(roll());
  ASSERT_TRUE(await_soak(rig));
  rig.submit("hosts: 'r0h0' urgent: true", "rescue");
  EXPECT_EQ(rig.finish("rescue").state(), api::Job::completed);
  rig.run(60s);
  EXPECT_EQ(count_flashed(rig), 1U);
  EXPECT_THAT(rig.job().reason(), HasSubstr("its canary r0h0 was rescued"));
  rig.command("resume_job: 'job'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Soaks, AFailedHostStillCountsOnceItHasBeenRescued) {
  Rig rig(1, 5, 2048);
  rig.create("vm", "r0h4", 512);
  rig.submit(roll() + "max_failed_hosts: 1");
  for (const uint32_t reboots : {1, 2}) {
    ASSERT_TRUE(await_soak(rig));
    rig.run(2s);
    const std::string host = rig.vm("vm").host();
    condition(rig, host, "vm").set_reboots(reboots);
    rig.run(1s);
    rig.submit("hosts: '" + host + "' urgent: true", host);
    ASSERT_EQ(rig.finish(host).state(), api::Job::completed);
    ASSERT_EQ(rig.job().halted(), reboots == 2);
  }
  EXPECT_EQ(count_flashed(rig), 2U);
}

TEST(Soaks, NoJobWaitsForACanaryThatNoRollIsTrying) {
  for (const std::string& request : {roll("r0h1"), std::string("hosts: 'r0h1' ")}) {
    Rig rig(1, 2, 2048);
    rig.create("vm", "r0h1", 512);
    keep_off_canaries(rig, "name");
    rig.submit(roll());
    ASSERT_TRUE(await_soak(rig));
    rig.command("cancel_job: 'job'");
    rig.run(2s);
    const api::Plan plan = rig.submit(request + "dry_run: true", "next").plan();
    EXPECT_TRUE(std::ranges::any_of(plan.unplaced(), &api::Waiting::fits_nowhere));
    rig.submit(request, "next");
    EXPECT_THAT(rig.finish("next").reason(), HasSubstr("until that host is rolled again"));
  }
}

TEST(Soaks, ARollAndAMoveThatAvoidsItsCanaryDoNotWaitForEachOther) {
  for (const std::string destination : {"", "destination: 'r0h0'"}) {
    Rig rig(1, 2, 2048);
    for (const char* name : {"a", "b"}) rig.create(name, "r0h1", 512);
    keep_off_canaries(rig, "name");
    rig.submit(roll());
    ASSERT_TRUE(await_soak(rig));
    rig.submit("kind: migrate vm: 'a' " + destination, "move");
    rig.run(25s);
    EXPECT_EQ(rig.host("r0h0").vms(), 0U);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_EQ(rig.finish("move").state(), api::Job::completed);
  }
}

TEST(Soaks, NoMoveWaitsForACanaryThatHasFailed) {
  Rig rig(1, 2, 2048);
  rig.create("vm", "r0h1", 512);
  keep_off_canaries(rig, "name");
  rig.submit(roll());
  ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) == 1; }));
  rig.command("pause_job: 'job'");
  rig.command("skip_host: 'r0h0'");
  rig.run(10s);
  rig.command("uncordon_host: 'r0h0'");
  rig.submit("kind: migrate vm: 'vm'", "move");
  rig.command("resume_job: 'job'");
  EXPECT_THAT(rig.finish("move").reason(), HasSubstr("until that host is rolled again"));
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
}

TEST(Soaks, ANewPolicyStopsAPrecopyToTheCanary) {
  Rig rig(1, 2, 8192);
  rig.hosts.precopies = true;
  rig.create("vm", "r0h1", 4096);
  rig.submit(roll());
  ASSERT_TRUE(rig.run_until([&] { return rig.job().bytes_done() > 0; }));
  keep_off_canaries(rig, "name");
  rig.run(25s);
  EXPECT_EQ(rig.vm("vm").host(), "r0h1");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Evidence, ASwitchThatIsDownForAboutTheSilenceLimitIsNotTakenForFirmware) {
  Rig rig(1, 4, 2048);
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 3 soak_s: 600");
  ASSERT_TRUE(rig.run_until([&] { return rig.job().hosts().done() == 3; }));
  for (Duration outage = 2400ms; outage < 3800ms; outage += 200ms) {
    for (auto& [name, host] : rig.hosts.hosts) host.cut = true;
    rig.run(outage);
    rig.hosts["r0h3"].cut = false;
    rig.run(500ms);
    for (auto& [name, host] : rig.hosts.hosts) host.cut = false;
    rig.run(8s);
  }
  EXPECT_FALSE(rig.job().halted()) << rig.job().reason();
}

TEST(Evidence, ANewLeaderKnowsHowFastAHostWasBeforeItsPatch) {
  Rig rig(1, 2, 8192);
  rig.hosts.pages_per_step = 2048;
  rig.create("a", "r0h0", 1024);
  rig.create("b", "r0h1", 2048);
  rig.submit(roll());
  rig.await("a", wire::GuestReport::SPLIT);
  rig.command("pause_job: 'job'");
  rig.run(15s);
  rig.elect();
  rig.run(5s);
  rig.hosts["r0h0"].slowdown = 50;
  rig.command("resume_job: 'job'");
  rig.run(40s);
  EXPECT_THAT(rig.job().held(), HasSubstr("much slower"));
}

TEST(Evidence, ACanaryThatWasNeverMeasuredIsComparedWithUnpatchedHosts) {
  for (const uint64_t slowdown : {1, 50}) {
    Rig rig(1, 3, 8192);
    rig.hosts.pages_per_step = 2048;
    rig.hosts["r0h0"].slowdown = slowdown;
    for (const char* name : {"a", "b", "c"}) rig.create(name, "r0h1", 768);
    rig.submit(roll("r0h0") + "hosts: 'r0h1'");
    rig.run_until([&] { return rig.job().state() != api::Job::running; }, 900s);
    EXPECT_EQ(rig.job().state(), slowdown == 1 ? api::Job::completed : api::Job::paused);
    EXPECT_EQ(count_flashed(rig), slowdown == 1 ? 2U : 1U);
    EXPECT_THAT(rig.job().reason(), HasSubstr(slowdown == 1 ? "" : "slower than unpatched hosts"));
  }
}

TEST(Evidence, AFirstPatchIsTakenToNeedItsWholeDeadline) {
  Rig rig(1, 2, 2048);
  const std::string request = roll() + "must_fit: true not_after: " +
                              std::to_string(to_seconds(rig.now.time_since_epoch()) + 200);
  EXPECT_THAT(rig.submit(request + " dry_run: true").error().message(),
              HasSubstr("its first patch may take 3600 s"));
  rig.submit(request);
  rig.run(20s);
  EXPECT_EQ(count_flashed(rig), 0U);
  EXPECT_THAT(rig.job().reason(), HasSubstr("a shorter patch deadline"));
  rig.command("change_job { job: 'job' change { patch_deadline_s: 170 } }");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST(Evidence, ANewLeaderKnowsWhenAPatchBegan) {
  Rig rig(1, 2, 2048);
  rig.reboots_safe_hosts = false;
  rig.submit(roll());
  rig.run(5s);
  ModelHosts::Host& host = rig.hosts["r0h0"];
  const Patch patch{HostId("r0h0"), Incarnation(host.self.incarnation()), JobId("job")};
  ASSERT_TRUE(rig.cell->confirm_patch(patch, rig.now));
  rig.run(100s);
  rig.elect();
  rig.reboots_safe_hosts = true;
  ASSERT_TRUE(await_soak(rig));
  EXPECT_GE(rig.job().longest_patch_s(), 100);
}

TEST(Evidence, ANewLeaderKnowsThatAHostInItsPatchIsAwayWithItsRack) {
  Rig rig(3, 2, 2048);
  rig.submit(roll() + "patch_deadline_s: 60");
  ASSERT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }));
  rig.hosts["r0h0"].cut = rig.hosts["r0h1"].cut = true;
  rig.run(100s);
  rig.elect();
  rig.run(400s);
  rig.hosts["r0h0"].cut = rig.hosts["r0h1"].cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
}

TEST(Soaks, ARestoredRollSoaksTheCanaryThatItsBackupKnowsNothingOf) {
  for (const bool is_away : {false, true}) {
    Rig rig(1, 3, 2048);
    rig.submit(roll() + "not_before: 4e9");
    rig.run(1s);
    const Store backup = rig.store;
    const std::string open = "change_job { job: 'job' change { not_before: 1 } }";
    rig.command(open);
    ASSERT_TRUE(await_soak(rig));
    rig.hosts["r0h0"].cut = is_away;
    rig.depose();
    rig.store = backup;
    ++rig.store_id;
    rig.elect();
    rig.run(15s);
    rig.command(open);
    rig.command("resume_job: 'job'");
    rig.run(10s);
    EXPECT_EQ(count_flashed(rig), 1U);
    rig.hosts["r0h0"].cut = false;
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
  }
}

TEST(Soaks, NoPartOfAJobEndsWhileAnotherWorksOrSoaks) {
  for (const std::string& request : {roll(), std::string("hosts: 'r0h0'")}) {
    Rig rig(1, 1, 2048);
    rig.command("submit_job { id: 'job' cells: 'cell' cells: 'other' request { " + request +
                " } }");
    rig.run(5s);
    for (const std::string part :
         {"", "part_is_through: true part_is_watched: true", "part_is_through: true"}) {
      EXPECT_EQ(rig.job().state(), api::Job::running);
      for (int second = 0; second < 60; ++second) {
        rig.command("job_news { job: 'job' parts { key: 'other' value { " + part + " } } }");
        rig.run(1s);
      }
    }
    EXPECT_EQ(rig.job().state(), api::Job::completed);
  }
}

TEST(Evidence, ARackThatFlapsBeforeItsPatchIsSetAsideEvenByTheNextLeader) {
  Rig rig(3, 2, 2048);
  rig.submit(roll("r0") + "patch_deadline_s: 60 not_before: 4e9");
  for (int turn = 0; turn < 10; ++turn) {
    rig.hosts["r0h0"].cut = rig.hosts["r0h1"].cut = turn % 2 == 0;
    rig.run(10s);
  }
  rig.elect();
  rig.run(5s);
  rig.command("change_job { job: 'job' change { not_before: 1 } }");
  rig.run(40s);
  EXPECT_EQ(count_flashed(rig), 0U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

}  // namespace
}  // namespace ferry::fleet::testing::soaks
