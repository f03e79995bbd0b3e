// What a large roll does to end sooner, and where it stops (journal/width-of-a-roll.md).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::pace_of_a_roll {
namespace {

constexpr uint64_t kPagesPerStep = 4096;  // so a guest of 1 GiB takes 3.2 s
constexpr char kRoll[] = "kind: rolling hosts: 'all' patch_level: 'new' ";

// Look-ahead is left out, since a cell of real size is too large for it.
Settings without_look_ahead() {
  Settings settings;
  settings.most_to_look_ahead = 0;
  return settings;
}

void fill(Rig& rig, std::initializer_list<uint32_t> sizes_mib, int empty_hosts = 0) {
  rig.hosts.pages_per_step = kPagesPerStep;
  rig.hosts.precopies = true;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.set_link_mbit(2700);
    if (empty_hosts-- > 0) continue;
    int guest = 0;
    for (const uint32_t mib : sizes_mib) rig.create(fmt::format("{}-{}", name, guest++), name, mib);
  }
}

// The most hosts that were in each state at once.
struct Widths {
  size_t emptying = 0;
  size_t down = 0;

  void note(const Rig& rig) {
    const std::vector<api::Host> hosts = rig.cell->hosts();
    emptying = std::max<size_t>(emptying, std::ranges::count_if(hosts, [](const api::Host& host) {
                                  return host.state() == api::draining && host.vms() > 0;
                                }));
    down = std::max<size_t>(down, std::ranges::count(hosts, api::patching, &api::Host::state));
  }
};

Widths roll(Rig& rig, const std::string& request) {
  Widths widths;
  rig.after_step = [&] { widths.note(rig); };
  rig.submit(kRoll + request);
  EXPECT_EQ(rig.finish().state(), api::Job::completed) << rig.job().reason();
  rig.after_step = [] {};
  return widths;
}

TEST(WideRolls, HostsThatOutlastAPatchMakeWayForOthersButNoMoreGoDown) {
  Rig rig(2, 10, 8192, without_look_ahead());
  fill(rig, {1024, 1024});
  const Widths widths = roll(rig, "mode: hybrid canary_hosts: 0 max_hosts_down: 1");
  EXPECT_GE(widths.emptying, 4U);
  EXPECT_EQ(widths.down, 1U);
  EXPECT_EQ(rig.cell->migrations().size(), 42U);  // only the first host's guests move twice
}

TEST(WideRolls, APostcopyRollDoesNotWiden) {
  Rig rig(2, 10, 8192, without_look_ahead());
  fill(rig, {1024});
  EXPECT_EQ(roll(rig, "mode: postcopy canary_hosts: 0 max_hosts_down: 1").emptying, 1U);
}

TEST(WideRolls, NoHostIsClosedOnlyToQueueBehindACeiling) {
  Rig rig(2, 10, 8192, without_look_ahead());
  fill(rig, {1024});
  const std::string request = "mode: hybrid canary_hosts: 0 max_hosts_down: 1 max_in_flight: 1";
  EXPECT_LE(roll(rig, request).emptying, 2U);
}

TEST(WideRolls, NoneWidensBeforeAHostHasProvenThePatch) {
  for (const std::string canaries : {"0", "1"}) {
    Rig rig(2, 10, 8192, without_look_ahead());
    fill(rig, {1024, 1024});
    Widths widths;
    rig.after_step = [&] { widths.note(rig); };
    rig.submit(kRoll + ("mode: hybrid soak_s: 600 max_hosts_down: 1 canary_hosts: " + canaries));
    rig.run(40s);
    EXPECT_TRUE(std::ranges::any_of(rig.cell->hosts(), &api::Host::patched));
    EXPECT_EQ(widths.emptying, 1U);
  }
}

TEST(WideRolls, OneKindOfHardwareProvesNothingForAnother) {
  Rig rig(2, 20, 8192, without_look_ahead());
  fill(rig, {1024, 1024});
  Widths widths;
  rig.after_step = [&] { widths.note(rig); };
  rig.submit(kRoll + std::string("mode: hybrid max_hosts_down: 1 canary_hosts: 0 soak_s: 0"));
  ASSERT_TRUE(rig.run_until([&] { return widths.emptying >= 3; }));

  rig.command("change_job { job: 'job' change { soak_s: 600 } }");
  for (auto& [name, host] : rig.hosts.hosts) {
    if (!host.draining && host.self.patch_level() != "new") host.self.add_labels("hardware=other");
  }
  const auto have_patch = [&](int count) {
    return std::ranges::count(rig.cell->hosts(), true, &api::Host::patched) >= count;
  };
  ASSERT_TRUE(rig.run_until([&] { return have_patch(12); }));
  widths = {};
  ASSERT_TRUE(rig.run_until([&] { return have_patch(18); }));
  EXPECT_EQ(widths.emptying, 1U);
}

// Each hole takes one host's small guests. Left alone, the holes join the patched room one by one,
// and in pieces that no large guest fits.
TEST(GatheringRoom, SmallGuestsTakeHolesSoThatWavesWiden) {
  Rig rig(2, 12, 512, without_look_ahead());
  fill(rig, {256, 128, 32, 32}, /*empty_hosts=*/1);
  EXPECT_GE(roll(rig, "canary_hosts: 0 max_hosts_down: 6").down, 3U);
  EXPECT_LE(rig.cell->migrations().size(), 23 * 6U);  // no large guest moves twice
}

TEST(GatheringRoom, NoGuestMovesForRoomThatTheCeilingCouldNotUse) {
  Rig rig(2, 12, 512, without_look_ahead());
  fill(rig, {256, 128, 32, 32}, /*empty_hosts=*/2);
  roll(rig, "canary_hosts: 0 max_hosts_down: 1");
  EXPECT_EQ(rig.cell->migrations().size(), 22 * 4U);
}

// The time until so many moves leave r0 at once, if they ever do.
Duration time_to_send(int64_t moves, const std::string& mode) {
  Rig rig(2, 16, 8192, without_look_ahead());
  rig.hosts.pages_per_step = kPagesPerStep;
  rig.hosts.precopies = true;
  for (auto& [name, host] : rig.hosts.hosts) {
    if (host.self.rack() == "r0") rig.create(name, name, 4096);
  }
  const Time began = rig.now;
  rig.submit("hosts: 'r0' mode: " + mode);
  const auto is_sending = [](const api::Migration& move) {
    return move.bytes_done() > 0 && move.ended_at() == 0;
  };
  rig.run_until([&] { return std::ranges::count_if(rig.cell->migrations(), is_sending) >= moves; },
                20s);
  return rig.now - began;
}

TEST(UnknownUplinks, PrecopiesFindAWideOneSooner) {
  EXPECT_LT(time_to_send(16, "hybrid"), time_to_send(16, "postcopy"));
}

TEST(UnknownUplinks, ARackOfSlowHostsSendsMoreThanTwoMovesAtOnce) {
  Rig rig(2, 6, 8192, without_look_ahead());
  rig.hosts.pages_per_step = kPagesPerStep;
  rig.create("quick", "r1h0", 1024);
  rig.submit("kind: migrate vm: 'quick' destination: 'r1h1'", "quick");
  rig.finish("quick");
  for (auto& [name, host] : rig.hosts.hosts) {
    if (host.self.rack() != "r0") continue;
    host.slowdown = 3;
    rig.create(name, name, 1024);
  }
  // The quick rack's own uplink is not in question.
  for (auto& [name, host] : rig.hosts.hosts) {
    if (host.self.rack() == "r1")
      host.self.set_rack_uplink_mbit(100'000), host.self.set_link_mbit(2700);
  }
  rig.submit("hosts: 'r0'");
  size_t most = 0;
  rig.after_step = [&] {
    const auto is_halfway = [](const api::Migration& move) {
      return move.bytes_done() > 0 && move.bytes_done() < 0.8 * move.bytes_total();
    };
    most = std::max<size_t>(most, std::ranges::count_if(rig.cell->migrations(), is_halfway));
  };
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
  EXPECT_GT(most, 2U);
}

}  // namespace
}  // namespace ferry::fleet::testing::pace_of_a_roll
