// A small form of bench/control_plane/weekend.py, in which the leader's timers have their true
// size.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::weekend {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kPagesPerStep = 4096;  // so a guest of 1 GiB takes 3.2 s
constexpr uint32_t kLinkMbit = 2700;
constexpr char kRoll[] =
    "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 patch_deadline_s: 3600 ";

bool has_patch(const ModelHosts::Host& host) { return host.self.patch_level() == "new"; }

size_t count_patched(const Rig& rig) {
  return std::ranges::count_if(rig.hosts.hosts,
                               [](const auto& entry) { return has_patch(entry.second); });
}

// Hosts of 5120 MiB are then 80% full.
void fill(Rig& rig) {
  rig.hosts.pages_per_step = kPagesPerStep;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.set_link_mbit(kLinkMbit);
    for (int guest = 0; guest < 4; ++guest)
      rig.create(fmt::format("{}-{}", name, guest), name, 1024);
  }
}

TEST(SlowSources, OneThatFeedsTheCanaryIsNotTakenForBadFirmware) {
  for (const uint64_t slowdown : {20, 100}) {
    Rig rig(1, 7, 6144);
    fill(rig);
    rig.submit(kRoll + std::string("soak_s: 60 max_hosts_down: 1"));
    const auto moves = [&] { return rig.cell->migrations({.active = true}); };
    ASSERT_TRUE(rig.run_until([&] { return count_patched(rig) == 1 && !moves().empty(); }));
    rig.hosts[moves().front().source()].slowdown = slowdown;
    ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }, 30s));
    EXPECT_TRUE(rig.run_until([&] { return rig.job().held().empty(); }, 15s));
    EXPECT_FALSE(rig.run_until([&] { return !rig.job().held().empty(); }, 310s));
  }
}

TEST(SlowSources, OneThatGivesTheCanaryASmallShareOfItsLinkIsNotTakenForBadFirmware) {
  Rig rig(1, 7, 6144);
  fill(rig);
  rig.submit(kRoll + std::string("soak_s: 60 max_hosts_down: 1"));
  const auto moves = [&] { return rig.cell->migrations({.active = true}); };
  ASSERT_TRUE(rig.run_until([&] { return count_patched(rig) == 1 && !moves().empty(); }));
  const api::Migration first = moves().front();
  // Model hosts share no link, so the canary's share is given as a slowness of its own.
  rig.hosts[first.source()].slowdown = 40;
  rig.hosts[first.destination()].slowdown = 400;
  ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }, 30s));
  EXPECT_TRUE(rig.run_until([&] { return rig.job().held().empty(); }, 15s));
}

TEST(SlowSources, FirmwareThatSlowsTheCanaryIsNotTakenForOne) {
  Rig rig(1, 7, 6144);
  fill(rig);
  rig.after_step = [&] {
    for (auto& [name, host] : rig.hosts.hosts) host.slowdown = has_patch(host) ? 20 : 1;
  };
  rig.submit(kRoll + std::string("soak_s: 60 max_hosts_down: 1"));
  ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }));
  EXPECT_FALSE(rig.run_until([&] { return rig.job().held().empty(); }, 301s));
  EXPECT_TRUE(rig.job().halted());
  EXPECT_THAT(rig.job().reason(), HasSubstr("is much slower than before"));
  EXPECT_EQ(count_patched(rig), 1U);
}

TEST(SlowSources, OneThatIsOnlyALittleSlowDoesNotClearSlowFirmware) {
  for (const uint64_t slowdown : {16, 100}) {
    Rig rig(1, 7, 6144);
    fill(rig);
    rig.submit(kRoll + std::string("soak_s: 60 max_hosts_down: 1"));
    const auto moves = [&] { return rig.cell->migrations({.active = true}); };
    ASSERT_TRUE(rig.run_until([&] { return count_patched(rig) == 1 && !moves().empty(); }));
    const api::Migration first = moves().front();
    rig.hosts[first.source()].slowdown = 4;
    rig.hosts[first.destination()].slowdown = slowdown;
    EXPECT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }, 30s));
    EXPECT_FALSE(rig.run_until([&] { return rig.job().held().empty(); }, 301s)) << slowdown;
    EXPECT_TRUE(rig.job().halted());
    EXPECT_EQ(count_patched(rig), 1U);
  }
}

TEST(SlowSources, OneThatIsVerySlowDoesNotHideSlowFirmware) {
  Rig rig(1, 7, 6144);
  fill(rig);
  rig.submit(kRoll + std::string("soak_s: 60 max_hosts_down: 1"));
  const auto moves = [&] { return rig.cell->migrations({.active = true}); };
  ASSERT_TRUE(rig.run_until([&] { return count_patched(rig) == 1 && !moves().empty(); }));
  rig.after_step = [&, source = moves().front().source()] {
    for (auto& [name, host] : rig.hosts.hosts) {
      host.slowdown = has_patch(host) || name == source ? 20 : 1;
    }
  };
  EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 900s));
  EXPECT_THAT(rig.job().reason(), HasSubstr("is much slower than before"));
  EXPECT_EQ(count_patched(rig), 1U);
}

TEST(SlowSources, OneThatHasRecoveredDoesNotClearSlowFirmware) {
  Rig rig(1, 7, 6144);
  fill(rig);
  rig.submit(kRoll + std::string("soak_s: 60 max_hosts_down: 1"));
  const auto moves = [&] { return rig.cell->migrations({.active = true}); };
  ASSERT_TRUE(rig.run_until([&] { return count_patched(rig) == 1 && !moves().empty(); }));
  rig.hosts[moves().front().source()].slowdown = 20;
  ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }, 30s));
  ASSERT_TRUE(rig.run_until([&] { return rig.job().held().empty(); }, 15s));
  for (auto& [name, host] : rig.hosts.hosts) host.slowdown = has_patch(host) ? 20 : 1;
  EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 400s));
  EXPECT_EQ(count_patched(rig), 1U);
}

// The last host to be emptied has no unpatched host to send to.
TEST(SlowSources, OneThatCannotBeTestedIsBlamedOnlyIfThePatchHasBeenQuickOnManyHosts) {
  for (const int hosts : {4, 12}) {
    Rig rig(1, hosts, 1024);
    rig.hosts.pages_per_step = kPagesPerStep;
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.set_link_mbit(kLinkMbit);
      if (name != "r0h0") rig.create(name, name, name == "r0h1" ? 1024 : 768);
    }
    rig.hosts["r0h1"].slowdown = 20;
    rig.submit(kRoll + std::string("max_hosts_down: 1"));
    rig.run_until([&] { return rig.job().halted() || rig.job().ended_at() > 0; }, 600s);
    EXPECT_EQ(rig.job().state(), hosts == 12 ? api::Job::completed : api::Job::paused);
  }
}

TEST(SlowSources, ReportsThatComeInABunchMakeNoHostSeemQuick) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Rig rig(1, 4, 1024, {}, seed);
    rig.hosts.pages_per_step = kPagesPerStep;
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.set_link_mbit(kLinkMbit);
      if (name != "r0h0") rig.create(name, name, name == "r0h1" ? 1024 : 768);
    }
    rig.hosts["r0h1"].slowdown = 20;
    rig.submit(kRoll + std::string("max_hosts_down: 1"));
    EXPECT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 600s)) << seed;
  }
}

// It was quick once, and its last guest takes less time than a path needs to be called slow.
TEST(SlowSources, OneWhoseTestIsTooShortIsBlamedIfThePatchHasBeenQuickOnManyHosts) {
  Rig rig(1, 13, 1024);
  rig.hosts.pages_per_step = kPagesPerStep;
  rig.hosts.precopies = true;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.set_link_mbit(kLinkMbit);
    if (name != "r0h0") rig.create(name, name, name == "r0h1" ? 780 : 768);
  }
  rig.create("early", "r0h1", 200);
  rig.create("tiny", "r0h1", 32);
  rig.submit(kRoll + std::string("max_hosts_down: 1"));
  rig.submit("kind: migrate vm: 'early' destination: 'r0h2'", "early");
  rig.finish("early");
  rig.hosts["r0h1"].slowdown = 20;
  ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }));
  EXPECT_TRUE(rig.run_until([&] { return rig.job().held().empty(); }, 15s));
}

TEST(SlowSources, OneWhoseGuestsAreAllBeingCopiedIsStillTested) {
  Rig rig(1, 3, 4096);
  rig.hosts.pages_per_step = kPagesPerStep;
  rig.hosts.precopies = true;
  for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(kLinkMbit);
  rig.create("only", "r0h1", 512);
  rig.create("other", "r0h2", 1024);
  rig.hosts["r0h1"].slowdown = 20;
  rig.submit(kRoll + std::string("soak_s: 10"));
  ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }));
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
}

TEST(SlowSources, OneThatWasOnlyPresumedSlowDoesNotClearFirmwareThatSlowsFewHosts) {
  Rig rig(2, 12, 3072);
  rig.hosts.pages_per_step = kPagesPerStep;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.set_link_mbit(kLinkMbit);
    rig.create(name, name, 900);
    rig.create(name + "-s", name, 600);
  }
  std::set<std::string> patched;
  rig.after_step = [&] {
    for (auto& [name, host] : rig.hosts.hosts) {
      if (has_patch(host) && patched.insert(name).second && patched.size() == 12)
        host.slowdown = 20;
    }
  };
  rig.submit(kRoll + std::string("max_hosts_down: 1"));
  rig.run_until([&] { return rig.job().halted() || patched.size() == 24; }, 600s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("is much slower than before"));
}

TEST(EndOfARoll, AHybridOneEmptiesMoreHostsAtOnceButClosesNoMore) {
  for (const std::string mode : {"hybrid", "postcopy"}) {
    Rig rig(2, 6, 4096);
    rig.hosts.pages_per_step = kPagesPerStep;
    for (auto& [name, host] : rig.hosts.hosts) rig.create(name, name, 1024);
    size_t most_emptying = 0;
    rig.after_step = [&] {
      const std::vector<api::Host> hosts = rig.cell->hosts();
      const size_t emptying = std::ranges::count(hosts, api::draining, &api::Host::state);
      const size_t down = std::ranges::count(hosts, api::patching, &api::Host::state);
      const size_t sending = std::ranges::count_if(hosts, [](const api::Host& host) {
        return host.state() == api::draining && host.vms() > 0;
      });
      most_emptying = std::max(most_emptying, sending);
      ASSERT_LE(down, 2U);
      ASSERT_LE(emptying + down, 4U);
      ASSERT_LE(sending, count_patched(rig) < 6 ? 2U : 4U);
    };
    rig.submit(
        "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 0 max_hosts_down: 2 mode: " +
        mode);
    EXPECT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_EQ(most_emptying > 2, mode == "hybrid");
  }
}

// The slow host is also the heaviest, so nothing else would keep it from being last.
TEST(EndOfARoll, ASlowHostIsFoundAndBegunBeforeItsTurn) {
  Rig rig(4, 13, 4096);
  rig.hosts.pages_per_step = kPagesPerStep;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.set_link_mbit(kLinkMbit);
    rig.create(name + "-small", name, 64);
    rig.create(name, name, name == "r3h12" ? 320 : 256);
  }
  rig.hosts["r3h12"].slowdown = 8;
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 0 max_hosts_down: 2");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r3h12").state() == api::draining; }));
  EXPECT_LE(count_patched(rig), 44U);
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_LE(rig.cell->migrations().size(), 2 * 52 + 4U);  // only the first wave's guests move twice
}

TEST(EndOfARoll, ALargeHybridOneBeginsASlowHostInItsFirstHalf) {
  Rig rig(4, 13, 4096);
  rig.hosts.pages_per_step = kPagesPerStep;
  rig.hosts.precopies = true;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.set_link_mbit(kLinkMbit);
    rig.create(name + "-small", name, 64);
    rig.create(name, name, name == "r3h12" ? 320 : 256);
  }
  rig.hosts["r3h12"].slowdown = 8;
  rig.submit(
      "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 0 max_hosts_down: 2 "
      "mode: hybrid");
  ASSERT_TRUE(rig.run_until([&] { return rig.host("r3h12").state() == api::draining; }));
  EXPECT_LT(count_patched(rig), 26U);
}

// A switch is down for 25 s in every 120, one host is slow, one pair is cut, and one guest dies.
api::Job roll_through_trouble(Rig& rig, const std::string& spoiled_rack = "") {
  fill(rig);
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.add_labels(host.self.rack() == "r2" ? "hardware=b" : "hardware=a");
  }
  rig.hosts["r1h1"].slowdown = 20;
  rig.hosts["r0h1"].cut_from = "r0h0";
  rig.submit(kRoll + std::string("soak_s: 60 max_hosts_down: 2"));
  rig.hosts.kill_guest(rig.hosts["r1h3"], "r1h3-0");
  rig.after_step = [&rig, spoiled_rack, start = rig.now] {
    const Duration time = rig.now - start;
    const std::string rack = fmt::format("r{}", time / 120s % 3);
    for (auto& [name, host] : rig.hosts.hosts) {
      host.cut = host.self.rack() == rack && time % 120s >= 95s;
      if (host.self.rack() != spoiled_rack || !has_patch(host) || host.images.empty()) continue;
      const auto& [guest, image] = *host.images.begin();
      if (!image.inbound) rig.hosts.kill_guest(host, std::string(guest));
    }
  };
  rig.run_until([&] { return rig.job().halted() || rig.job().ended_at() > 0; }, 3000s);
  return rig.job();
}

TEST(Weekend, ARoughOneNeedsNobody) {
  Rig rig(3, 4, 5120);
  const api::Job job = roll_through_trouble(rig);
  EXPECT_EQ(job.state(), api::Job::failed);
  EXPECT_EQ(job.reason(), "1 guest lost; guests that it had not moved died meanwhile: r1h3-0");
  EXPECT_EQ(job.hosts().done(), 12U);
  EXPECT_EQ(count_patched(rig), 12U);
  EXPECT_EQ(rig.cell->vms({.states = {"lost"}}).size(), 1U);
}

TEST(Weekend, BadFirmwareOnOneKindOfHardwareHaltsItAtThatKindsCanary) {
  Rig rig(3, 4, 5120);
  const api::Job job = roll_through_trouble(rig, "r2");
  EXPECT_TRUE(job.halted());
  EXPECT_THAT(job.reason(), HasSubstr("was lost on it"));
  EXPECT_EQ(std::ranges::count(rig.cell->hosts({.rack = "r2"}), "new", &api::Host::patch_level), 1);
}

}  // namespace
}  // namespace ferry::fleet::testing::weekend
