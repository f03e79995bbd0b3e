// A roll that widens and gathers room keeps every safeguard, whatever befalls it meanwhile.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::wide_roll_troubles {
namespace {

constexpr int kRacks = 4;
constexpr int kHostsInARack = 6;
constexpr uint32_t kHostMib = 4096;
constexpr uint32_t kMostDown = 3;
constexpr uint32_t kMostDownInARack = 2;
constexpr Duration kPatience = 1200s;

enum Trouble { kElections, kPause, kCancel, kCutRack, kSkip, kHold, kDeath };

// A cell that is about 88% full, with one empty host. Its smallest guests are in groups of four.
class WideRoll {
 public:
  explicit WideRoll(uint64_t seed) : rig(kRacks, kHostsInARack, kHostMib, settings(), seed) {
    rig.hosts.pages_per_step = 4096;
    rig.hosts.precopies = true;
    int index = 0;
    for (auto& [name, host] : rig.hosts.hosts) {
      host.self.set_link_mbit(2700);
      if (index++ == 0) continue;
      add(name, 256, fmt::format("anti_affinity: 'group{}'", index % kHostsInARack));
      uint32_t left = kHostMib - 256 - 256 * (rig.random() % 3);
      while (left > 0) {
        const uint32_t mib = std::min(left, 256U << (rig.random() % 4));
        add(name, mib);
        left -= mib;
      }
    }
    rig.after_step = [this] { check(); };
    rig.submit(fmt::format(
        "kind: rolling hosts: 'all' patch_level: 'new' mode: hybrid canary_hosts: 1 soak_s: 3 "
        "max_hosts_down: {} max_hosts_down_per_rack: {}",
        kMostDown, kMostDownInARack));
  }

  size_t patched() const {
    return std::ranges::count_if(rig.hosts.hosts, [](const auto& one) { return has_patch(one); });
  }
  size_t count(api::HostState state) const {
    return std::ranges::count(rig.cell->hosts(), state, &api::Host::state);
  }
  ModelHosts::Host& fullest(bool with_patch) {
    return std::ranges::max_element(
               rig.hosts.hosts, {},
               [&](const auto& one) {
                 const bool is_open = rig.host(one.first).state() == api::in_service;
                 return std::tuple(has_patch(one) == with_patch, is_open, one.second.images.size());
               })
        ->second;
  }
  api::Job end() {
    const auto is_over = [&] {
      const api::Job job = rig.job();
      return job.halted() || job.state() >= api::Job::cancelled;
    };
    rig.run_until(is_over, kPatience);
    return rig.job();
  }
  // What was on its way gets time to land.
  void expect_no_further_patch() {
    rig.run(7s);
    const size_t before = patched();
    rig.run(30s);
    EXPECT_EQ(patched(), before);
  }

  Rig rig;
  std::vector<std::string> guests;

 private:
  static Settings settings() {
    Settings settings;
    settings.most_to_look_ahead = 0;
    return settings;
  }
  static bool has_patch(const std::pair<const std::string, ModelHosts::Host>& one) {
    return one.second.self.patch_level() == "new";
  }

  void add(const std::string& host, uint32_t mib, const std::string& more = "") {
    guests.push_back(fmt::format("g{}", guests.size()));
    rig.create(guests.back(), host, mib, more);
  }

  void check() {
    std::map<std::string, uint32_t> down_in_rack;
    uint32_t down = 0;
    for (const auto& [name, host] : rig.hosts.hosts) {
      down += !host.powered;
      down_in_rack[host.self.rack()] += !host.powered;
      ASSERT_LE(down_in_rack[host.self.rack()], kMostDownInARack);
      std::set<std::string> groups;
      uint64_t pages = 0;
      for (const auto& [vm, image] : host.images) {
        const std::string& group = image.guest.spec().anti_affinity();
        ASSERT_TRUE(group.empty() || groups.insert(group).second) << group << " on " << name;
        pages += image.guest.spec().pages();
      }
      ASSERT_LE(pages, host.self.memory_pages());
    }
    ASSERT_LE(down, kMostDown);
  }
};

class WideRollTroubles : public ::testing::TestWithParam<Trouble> {};

TEST_P(WideRollTroubles, KeepsItsSafeguards) {
  const Trouble trouble = GetParam();
  WideRoll roll(/*seed=*/trouble + 1);
  Rig& rig = roll.rig;
  const size_t when = 5 + rig.random() % 8;
  ASSERT_TRUE(rig.run_until([&] { return roll.patched() >= when; }, kPatience));
  rig.run(Rig::kStep * static_cast<int>(rig.random() % 100));

  switch (trouble) {
    case kElections:
      for (int count = 0; count < 4; ++count) rig.elect(), rig.run(9s);
      break;
    case kPause:
      rig.command("pause_job: 'job'");
      roll.expect_no_further_patch();
      rig.command("resume_job: 'job'");
      break;
    case kCancel:
      rig.command("cancel_job: 'job'");
      EXPECT_EQ(roll.end().state(), api::Job::cancelled);
      roll.expect_no_further_patch();
      // Only a host that was down may stay closed, since nobody has seen its patch end.
      for (const api::Host& host : rig.cell->hosts()) {
        EXPECT_TRUE(host.state() == api::in_service ||
                    (host.state() == api::cordoned && host.vms() == 0 &&
                     rig.hosts[host.id()].self.patch_level() == "new"))
            << host.ShortDebugString();
      }
      EXPECT_LE(roll.count(api::cordoned), kMostDown);
      return;
    case kCutRack: {
      const std::string rack = roll.fullest(/*with_patch=*/false).self.rack();
      for (const bool cut : {true, false}) {
        for (auto& [name, host] : rig.hosts.hosts) host.cut = cut && host.self.rack() == rack;
        rig.run(25s);
      }
      break;
    }
    case kSkip:
      rig.command(fmt::format("skip_host: '{}'", roll.fullest(false).self.host()));
      break;
    case kHold: {
      ModelHosts::Host& host = roll.fullest(/*with_patch=*/true);
      host.cut = true;
      ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }, 10s));
      roll.expect_no_further_patch();
      host.cut = false;
      break;
    }
    case kDeath: {
      ModelHosts::Host& host = roll.fullest(/*with_patch=*/true);
      rig.hosts.kill_guest(host, std::string(host.images.begin()->first));
      ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }, 5s));
      roll.expect_no_further_patch();
      // A host that has just been emptied may have been called safe, and then stays closed.
      for (const api::Host& view : rig.cell->hosts()) {
        EXPECT_FALSE(view.state() == api::draining && view.vms() > 0) << view.id();
      }
      return;
    }
  }
  const api::Job job = roll.end();
  EXPECT_EQ(job.state(), api::Job::completed) << job.reason();
  EXPECT_EQ(roll.patched(), rig.hosts.hosts.size() - (trouble == kSkip));
  for (const std::string& guest : roll.guests) EXPECT_EQ(rig.hosts.running_copies(guest), 1);
}

INSTANTIATE_TEST_SUITE_P(All, WideRollTroubles,
                         ::testing::Values(kElections, kPause, kCancel, kCutRack, kSkip, kHold,
                                           kDeath));

}  // namespace
}  // namespace ferry::fleet::testing::wide_roll_troubles
