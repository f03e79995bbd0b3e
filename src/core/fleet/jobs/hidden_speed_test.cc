// A patched host whose guests came unwatched, or from a slow source, has yet to show its speed.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::hidden_speed {
namespace {

using ::testing::HasSubstr;

constexpr uint32_t kLinkMbit = 2700;

// The canary is r0h0, and its first guest comes from r0h1.
class Roll {
 public:
  explicit Roll(const std::vector<uint32_t>& guest_mib, uint32_t link_mbit = kLinkMbit)
      : rig(1, static_cast<int>(guest_mib.size()) + 1, 4096) {
    rig.hosts.pages_per_step = 4096;
    canary().self.set_memory_pages(1024 * kMiB / kPageBytes);
    for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(link_mbit);
    for (size_t index = 0; index < guest_mib.size(); ++index) {
      const std::string host = fmt::format("r0h{}", index + 1);
      rig.create(host, host, guest_mib[index]);
    }
  }

  ModelHosts::Host& canary() { return rig.hosts["r0h0"]; }

  void begin() {
    rig.submit(
        "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 30 "
        "max_hosts_down: 1");
    rig.await("r0h1", wire::GuestReport::SPLIT);
  }

  void await_arrival() {
    EXPECT_TRUE(rig.run_until([&] { return rig.hosts["r0h1"].images.empty(); }));
  }

  std::string verdict() {
    rig.run_until([&] { return rig.job().halted() || rig.job().ended_at() > 0; }, 1500s);
    const auto patched = std::ranges::count_if(
        rig.hosts.hosts, [](const auto& one) { return one.second.self.patch_level() == "new"; });
    return fmt::format("{} with {}: {}", api::Job::State_Name(rig.job().state()), patched,
                       rig.job().reason());
  }

  Rig rig;
};

auto is_verdict_on_canary(uint64_t slowdown) {
  return ::testing::ContainsRegex(slowdown > 1 ? "^paused with 1: .*much slower" : "^completed");
}

TEST(HiddenSpeed, ACanaryThatWasFedUnwatchedIsTimedAgain) {
  for (const bool has_leader : {false, true}) {
    for (const uint32_t link_mbit : {kLinkMbit, 0U}) {
      for (const uint32_t other_mib : {512, 2048}) {
        for (const uint64_t slowdown : {1, 20}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", has_leader, link_mbit, other_mib, slowdown));
          Roll roll({256, other_mib}, link_mbit);
          roll.canary().slowdown = slowdown;
          roll.begin();
          has_leader ? void(roll.canary().lags = true) : roll.rig.depose();
          roll.await_arrival();
          has_leader ? void(roll.canary().lags = false) : roll.rig.elect();
          roll.canary().cut = true;  // which drops the reports that were held up
          roll.rig.step();
          roll.canary().cut = false;
          EXPECT_THAT(roll.verdict(), is_verdict_on_canary(slowdown));
        }
      }
    }
  }
}

TEST(HiddenSpeed, ASlowSourceHidesNothingThoughNoOtherGuestFitsTheCanary) {
  for (const uint64_t slowdown : {1, 20}) {
    Roll roll({900, 2048});
    roll.rig.create("second", "r0h1", 256);
    roll.rig.hosts["r0h1"].slowdown = 20;
    roll.canary().slowdown = slowdown;
    roll.rig.after_step = [&] {
      if (roll.rig.hosts["r0h1"].boots > 0) roll.rig.hosts["r0h1"].slowdown = 1;
    };
    roll.begin();
    EXPECT_THAT(roll.verdict(), is_verdict_on_canary(slowdown));
  }
}

TEST(HiddenSpeed, NoSoakEndsUntimedWhileANewLeadersRollIsPaused) {
  Roll roll({512, 400});
  roll.rig.create("second", "r0h1", 1100);
  roll.rig.create("large", "r0h2", 2048);
  roll.rig.hosts["r0h1"].slowdown = roll.canary().slowdown = 20;
  roll.begin();
  ASSERT_TRUE(roll.rig.run_until([&] { return !roll.rig.job().held().empty(); }));
  roll.rig.await("second", wire::GuestReport::SPLIT);
  roll.rig.command("pause_job: 'job'");
  roll.rig.await("r0h1", wire::GuestReport::RUNNING);
  roll.rig.elect();
  roll.rig.run(100s);
  roll.rig.command("resume_job: 'job'");
  EXPECT_THAT(roll.verdict(), is_verdict_on_canary(20));
}

TEST(HiddenSpeed, ASlowSourceWithNoGuestLeftIsToldFromSlowFirmware) {
  for (const uint64_t slowdown : {1, 20}) {
    Roll roll({512, 2048});
    roll.rig.hosts["r0h1"].slowdown = 20;
    roll.canary().slowdown = slowdown;
    roll.rig.after_step = [&] {
      if (roll.rig.hosts["r0h1"].boots > 0) roll.rig.hosts["r0h1"].slowdown = 1;
    };
    roll.begin();
    EXPECT_THAT(roll.verdict(), is_verdict_on_canary(slowdown));
  }
}

TEST(HiddenSpeed, FirmwareThatSlowsOnlyArrivalsDoesNotPassByAQuickDeparture) {
  Roll roll({512, 2048});
  roll.rig.after_step = [&] {
    const auto leaves = [](const auto& entry) { return entry.second.outbound.has_value(); };
    roll.canary().slowdown = std::ranges::any_of(roll.canary().images, leaves) ? 1 : 20;
  };
  roll.begin();
  EXPECT_THAT(roll.verdict(), is_verdict_on_canary(20));
}

TEST(HiddenSpeed, FirmwareThatSlowsOneLateHostIsFoundThoughItsSourceCannotBeTested) {
  Rig rig(2, 9, 2048);
  rig.hosts.pages_per_step = 4096;
  for (auto& [name, host] : rig.hosts.hosts) {
    host.self.set_link_mbit(kLinkMbit);
    if (name != "r0h0" && name != "r0h1") rig.create(name, name, 1100);
  }
  std::set<std::string> fed;
  rig.after_step = [&] {
    for (auto& [name, host] : rig.hosts.hosts) {
      if (host.boots > 0 && !host.images.empty() && fed.insert(name).second && fed.size() == 11)
        host.slowdown = 20;
    }
  };
  rig.submit(
      "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 5 max_hosts_down: 1");
  rig.run_until([&] { return rig.job().halted() || rig.job().ended_at() > 0; }, 1500s);
  EXPECT_THAT(rig.job().reason(), HasSubstr("is much slower than before"));
}

}  // namespace
}  // namespace ferry::fleet::testing::hidden_speed
