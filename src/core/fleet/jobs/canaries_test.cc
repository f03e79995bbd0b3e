// How far an untried patch can get, on a whole Cell.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::canaries {
namespace {

using ::testing::HasSubstr;

constexpr char kRollAll[] = "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 ";

void give_each_a_guest(Rig& rig) {
  for (const auto& [name, host] : rig.hosts.hosts) rig.create(name, name, 512);
}

bool is_flashed(const ModelHosts::Host& host) {
  return !host.powered || host.self.patch_level() == "new";
}

size_t count_flashed(const Rig& rig) {
  return std::ranges::count_if(rig.hosts.hosts,
                               [](const auto& entry) { return is_flashed(entry.second); });
}

std::set<std::string> flashed_racks(const Rig& rig) {
  std::set<std::string> racks;
  for (const auto& [name, host] : rig.hosts.hosts) {
    if (is_flashed(host)) racks.insert(host.self.rack());
  }
  return racks;
}

void cut_rack(Rig& rig, const std::string& rack, bool is_cut) {
  for (auto& [name, host] : rig.hosts.hosts) {
    if (host.self.rack() == rack) host.cut = is_cut;
  }
}

TEST(Canaries, TheKindsOfHardwareAreTriedOneAfterAnother) {
  for (const bool has_elections : {false, true}) {
    Rig rig(3, 2, 4096);
    for (auto& [name, host] : rig.hosts.hosts) host.self.add_labels("hardware=" + host.self.rack());
    give_each_a_guest(rig);
    rig.submit(kRollAll + std::string("soak_s: 10 max_hosts_down: 3"));
    for (int second = 1; second < 600 && rig.job().ended_at() == 0; ++second) {
      if (has_elections && second % 23 == 0) rig.elect();
      rig.run(1s);
      ASSERT_LE(std::ssize(flashed_racks(rig)), rig.job().canary().proven_size() + 1);
    }
    EXPECT_EQ(rig.job().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(Canaries, AHostThatHasBeenOffSinceARestoreMayBeOne) {
  for (const bool has_probe : {false, true}) {
    Rig rig(2, 2, 4096, {.power_probe = has_probe});
    rig.run(5s);
    rig.hosts.power_off(rig.hosts["r1h1"]);
    ++rig.store_id;
    rig.elect();
    rig.submit(kRollAll + std::string("soak_s: 5"));
    rig.run(100s);
    EXPECT_EQ(count_flashed(rig), 1U);
    EXPECT_THAT(rig.job().reason(), ::testing::ContainsRegex("r1h1.*since the store was restored"));
    EXPECT_EQ(rig.job().halted(), has_probe);
    rig.command("skip_host: 'r1h1'");
    if (has_probe) rig.command("resume_job: 'job'");
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(Canaries, AHostThatIsRetriedWhileAwayIsNotPatchedBesideOne) {
  Rig rig(1, 3, 4096, {.patch_command = true});
  rig.submit(kRollAll + std::string("soak_s: 3600 patch_deadline_s: 0 max_hosts_down: 3"));
  ModelHosts::Host& first = rig.hosts["r0h0"];
  ASSERT_TRUE(rig.run_until([&] { return !first.powered; }));
  first.cut = true;
  rig.run(10s);
  rig.cell->handle_patched({HostId("r0h0"), {}, JobId("job")}, "exit 3", rig.now);
  ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
  rig.command("skip_host: 'r0h0'");
  rig.command("resume_job: 'job'");
  ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) == 2; }));
  rig.command("retry_host: 'r0h0'");
  first.cut = false;
  EXPECT_FALSE(rig.run_until([&] { return !first.powered; }, 60s));
  rig.command("skip_host: 'r0h1'");
  EXPECT_TRUE(rig.run_until([&] { return !first.powered; }, 60s));
}

TEST(Restores, TwoHostsThatAreDownInOnePlaceDoNotAwaitEachOther) {
  Rig rig(1, 3, 4096, {.patch_command = true});
  rig.reboots_safe_hosts = false;
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 0 max_hosts_down: 1");
  rig.run(5s);
  rig.depose();
  wire::Report& later = rig.hosts["r0h2"].self;
  later.set_cordoned(true);
  later.set_stays_closed(true);
  ++rig.store_id;
  rig.elect();
  rig.run(5s);
  rig.reboots_safe_hosts = true;
  rig.command("resume_job: 'job'");
  EXPECT_TRUE(rig.run_until([&] { return !rig.hosts["r0h0"].powered; }, 20s));
  EXPECT_EQ(count_flashed(rig), 1U);
}

// The canary's only guest comes while no leader watches, and its source is then the next to go.
TEST(Canaries, OneThatCannotBeTimedDoesNotWidenItsRoll) {
  Rig rig(1, 5, 256);
  rig.hosts.pages_per_step = 4096;
  for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(2700);
  rig.create("only", "r0h1", 256, "host_selector: 'name!=r0h2,name!=r0h3,name!=r0h4'");
  rig.submit(kRollAll + std::string("soak_s: 30 max_hosts_down: 3"));
  rig.await("only", wire::GuestReport::SPLIT);
  rig.depose();
  ASSERT_TRUE(rig.run_until([&] { return rig.hosts["r0h1"].images.empty(); }));
  rig.elect();
  rig.command("cordon_host { host: 'r0h1' }");
  ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) > 1; }));
  rig.run(3s);
  EXPECT_EQ(count_flashed(rig), 2U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
}

TEST(SlowSources, OneThatIsTheLastUnpatchedHostIsToldFromASlowDestination) {
  for (const std::string slow : {"r0h2", "r0h1"}) {
    Rig rig(1, 3, 2048);
    rig.hosts.pages_per_step = 4096;
    for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(2700);
    rig.create("first", "r0h1", 512, "host_selector: 'name!=r0h2'");
    rig.create("last", "r0h2", 768, "host_selector: 'name!=r0h0'");
    rig.submit(kRollAll + std::string("soak_s: 10 max_hosts_down: 1"));
    ASSERT_TRUE(rig.run_until([&] { return is_flashed(rig.hosts["r0h1"]); }));
    rig.hosts[slow].slowdown = 20;
    rig.run_until([&] { return rig.job().halted() || rig.job().ended_at() > 0; }, 900s);
    EXPECT_EQ(rig.job().state(), slow == "r0h2" ? api::Job::completed : api::Job::paused)
        << slow << ": " << rig.job().reason();
  }
}

TEST(LateFirmware, OnceItHasSilencedTwoRacksItReachesNoOther) {
  for (const Duration calm : {0s, 20s}) {
    Rig rig(4, 2, 4096, {.stuck_job = 100s});
    rig.submit(
        "kind: rolling hosts: ['r0h0', 'r1h0', 'r2h0', 'r3h0'] patch_level: 'new' canary_hosts: 1 "
        "max_hosts_down: 1");
    ASSERT_TRUE(rig.run_until([&] { return flashed_racks(rig).size() == 2; }));
    rig.command("pause_job: 'job'");
    rig.run(10s);
    const std::set<std::string> racks = flashed_racks(rig);
    for (int turn = 0; turn < 10; ++turn) {
      if (turn == 2) rig.command("resume_job: 'job'");
      if (turn == 7) rig.elect();
      for (const std::string& rack : racks) cut_rack(rig, rack, true);
      rig.run(20s);
      for (const std::string& rack : racks) cut_rack(rig, rack, false);
      rig.run(calm);
    }
    EXPECT_EQ(flashed_racks(rig), racks);
    EXPECT_THAT(rig.job().reason(), HasSubstr("no other rack"));
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(FaultySwitches, OneThatFailedBeforeItsRackWasPatchedHaltsNoRollAfterwards) {
  for (const Duration calm : {20s, 45s}) {
    Rig rig(2, 3, 4096);
    rig.hosts["r1h0"].cut = true;  // so that the roll lasts
    rig.run(5s);
    // It flaps for 20 turns, which end just before the deadline.
    const int deadline_s = 20 * static_cast<int>(to_seconds(calm + 20s));
    rig.submit(fmt::format("{} patch_deadline_s: {}", kRollAll, deadline_s));
    cut_rack(rig, "r0", true);
    rig.run(10s);
    cut_rack(rig, "r0", false);
    ASSERT_TRUE(rig.run_until([&] { return rig.job().hosts().done() == 5; }));
    rig.elect();
    for (int turn = 0; turn < 20; ++turn) {
      rig.run(calm);
      cut_rack(rig, "r0", true);
      rig.run(20s);
      EXPECT_THAT(rig.job().held(), HasSubstr("is silent"));
      cut_rack(rig, "r0", false);
    }
    rig.hosts["r1h0"].cut = false;
    EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  }
}

TEST(FaultySwitches, OneIsNoExcuseForLongerThanThePatchDeadline) {
  for (const Duration calm : {20s, 45s}) {
    Rig rig(2, 3, 4096);
    rig.hosts["r1h0"].cut = true;  // so that the roll lasts
    rig.run(5s);
    rig.submit(kRollAll + std::string("patch_deadline_s: 900"));
    cut_rack(rig, "r0", true);
    rig.run(10s);
    cut_rack(rig, "r0", false);
    ASSERT_TRUE(rig.run_until([&] { return rig.job().hosts().done() == 5; }));
    const Time start = rig.now;
    while (!rig.job().halted() && rig.now - start < 1200s) {
      cut_rack(rig, "r0", true);
      rig.run(20s);
      cut_rack(rig, "r0", false);
      rig.run(calm);
    }
    EXPECT_NEAR(to_seconds(rig.now - start), 950, 50);
    EXPECT_THAT(rig.job().reason(), HasSubstr("is silent after its patch"));
  }
}

TEST(FaultySwitches, AHostThatIsBrickedInAnOutageIsBlamedOnItsPatchOnceItsRackIsBack) {
  for (const Duration outage : {20s, 150s, 500s}) {
    for (const int election : {0, 1, 2}) {
      Rig rig(3, 3, 4096);
      rig.submit(kRollAll + std::string("patch_deadline_s: 100"));
      ASSERT_TRUE(rig.run_until([&] { return count_flashed(rig) == 1; }));
      ModelHosts::Host& bricked = rig.hosts[rig.job().canary().hosts(0)];
      cut_rack(rig, bricked.self.rack(), true);
      rig.run(outage);
      if (election == 1) rig.elect();
      rig.run(10s);
      cut_rack(rig, bricked.self.rack(), false);
      bricked.cut = true;
      if (election == 2) rig.elect();
      EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 200s));
      EXPECT_THAT(rig.job().reason(), HasSubstr("it was not back from its patch after 100 s)"))
          << to_seconds(outage) << " " << election;
      EXPECT_EQ(count_flashed(rig), 1U);
    }
  }
}

TEST(OtherRollsHosts, AHoldForOneBecomesAHalt) {
  Rig rig(2, 2, 4096);
  rig.hosts["r0h0"].self.set_patch_level("new");
  rig.run(1s);
  rig.hosts["r0h0"].cut = true;
  rig.run(5s);
  rig.submit("kind: rolling hosts: 'r1' patch_level: 'new' patch_deadline_s: 400");
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(rig.run_until([&] { return rig.job().halted(); }, 390s));
    EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 20s));
    EXPECT_THAT(rig.job().reason(), HasSubstr("r0h0 is silent with the same patch"));
    EXPECT_EQ(rig.command("resume_job: 'job'").job().state(), api::Job::running);
  }
  EXPECT_EQ(count_flashed(rig), 1U);
  rig.command("cordon_host { host: 'r0h0' }");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

// The canary is r0h0, and its guests come from the other rack.
TEST(SlowUplinks, OneIsToldFromSlowFirmware) {
  for (const char* rack : {"r0", "r1"}) {
    for (const uint64_t slowdown : {1, 20}) {
      Rig rig(2, 3, 4096);
      rig.hosts.pages_per_step = 4096;
      for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(2700);
      for (const char* host : {"r1h0", "r1h1"}) {
        for (const char* guest : {"-a", "-b", "-c"})
          rig.create(host + std::string(guest), host, 512);
      }
      rig.hosts.uplink_slowdowns[rack] = 20;
      rig.after_step = [&] {
        for (auto& [name, host] : rig.hosts.hosts) host.slowdown = is_flashed(host) ? slowdown : 1;
      };
      rig.submit(
          "kind: rolling hosts: ['r0h0', 'r1h0', 'r1h1'] patch_level: 'new' canary_hosts: 1 "
          "soak_s: 20 max_hosts_down: 1");
      rig.run_until([&] { return rig.job().halted() || rig.job().ended_at() > 0; }, 3000s);
      EXPECT_EQ(rig.job().state(), slowdown > 1 ? api::Job::paused : api::Job::completed)
          << rack << ": " << rig.job().reason();
      EXPECT_EQ(count_flashed(rig), slowdown > 1 ? 1U : 3U) << rack;
    }
  }
}

// It gets eight times as quick when no guest is left for a test, but is still far too slow.
TEST(SlowUplinks, OneWhoseSpeedVariesFailsNoSoundHost) {
  for (const uint64_t slowdown : {1, 20}) {
    Rig rig(2, 2, 4096, {.stuck_job = 60s});
    rig.hosts.pages_per_step = 4096;
    for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(2700);
    rig.create("large", "r1h0", 1024);
    rig.create("small", "r1h0", 256);
    rig.hosts.uplink_slowdowns["r1"] = 160;
    rig.submit(
        "kind: rolling hosts: ['r0h0', 'r1h0'] patch_level: 'new' canary_hosts: 1 soak_s: 20 "
        "max_hosts_down: 1");
    ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }));
    ASSERT_TRUE(rig.run_until([&] {
      return rig.vm("small").host() == "r0h1" && rig.vm("small").state() == api::Vm::running;
    }));
    rig.hosts.uplink_slowdowns["r1"] = 20;
    rig.hosts["r0h0"].slowdown = slowdown;
    rig.run_until([&] { return rig.job().halted() || rig.job().ended_at() > 0; }, 3000s);
    EXPECT_EQ(rig.job().state(), slowdown > 1 ? api::Job::paused : api::Job::completed)
        << rig.job().reason();
  }
}

}  // namespace
}  // namespace ferry::fleet::testing::canaries
