// A roll comes to the same verdicts, whichever of its steps an election follows.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::elections {
namespace {

using Host = ModelHosts::Host;

struct Scene {
  std::string name;
  std::string verdict;
  // Called at every step, for each host that has had the patch for so long.
  std::function<void(Rig&, Host&, Duration)> firmware = [](Rig&, Host&, Duration) {};
  uint32_t link_mbit = 1300;
  uint64_t source_slowdown = 1;

  friend std::ostream& operator<<(std::ostream& out, const Scene& scene) {
    return out << scene.name;
  }
};

void harm_guests(Host& host, const std::function<void(wire::GuestCondition&)>& harm) {
  for (auto& [name, image] : host.images) {
    if (image.guest.state() == wire::GuestReport::RUNNING) harm(*image.guest.mutable_condition());
  }
}

struct Outcome {
  std::string verdict;
  size_t steps = 0;  // in which something was announced
};

Outcome roll(const Scene& scene, size_t election_after) {
  Rig rig(2, 2, 4096);
  rig.hosts.pages_per_step = 2048;
  rig.hosts.precopies = true;
  for (auto& [name, host] : rig.hosts.hosts) host.self.set_link_mbit(scene.link_mbit);
  for (const char* name : {"a", "b", "c"}) rig.create(name, "r1h0", 128);
  rig.create("d", "r1h1", 512);
  rig.hosts["r1h0"].slowdown = scene.source_slowdown;
  rig.submit(
      "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 10 max_hosts_down: 1 "
      "patch_deadline_s: 40");

  Outcome outcome;
  std::map<std::string, Time> patched_at;
  rig.after_step = [&] {
    for (auto& [name, host] : rig.hosts.hosts) {
      if (host.self.patch_level() != "new") continue;
      if (name == "r1h0") host.slowdown = 1;
      scene.firmware(rig, host, rig.now - patched_at.try_emplace(name, rig.now).first->second);
    }
    if (!std::exchange(rig.events, {}).empty() && ++outcome.steps == election_after) rig.elect();
  };
  rig.run_until([&] { return rig.job().state() != api::Job::running; }, 900s);
  rig.run(5s);  // a halt may die with its leader
  rig.run_until([&] { return rig.job().state() != api::Job::running; }, 100s);

  const api::Job job = rig.job();
  outcome.verdict =
      fmt::format("{}, {} patched", api::Job::State_Name(job.state()), patched_at.size());
  for (const api::Job::Failure& failure : job.failures()) {
    outcome.verdict += fmt::format("; {}: {}", failure.host(), failure.reason());
  }
  return outcome;
}

class Elections : public ::testing::TestWithParam<Scene> {};

TEST_P(Elections, OneAfterAnyStepOfARollChangesNoVerdict) {
  const Scene& scene = GetParam();
  const Outcome calm = roll(scene, 0);
  ASSERT_THAT(calm.verdict, ::testing::MatchesRegex(scene.verdict));
  for (size_t step = 1; step <= calm.steps; ++step) {
    EXPECT_THAT(roll(scene, step).verdict, ::testing::MatchesRegex(scene.verdict)) << step;
  }
}

std::vector<Scene> scenes() {
  const std::string passes = "completed, 4 patched";
  const std::string fails = "paused, 1 patched; r0h0: ";
  const auto slows = [](Rig&, Host& host, Duration) { host.slowdown = 30; };
  return {
      {"GoodPatch", passes},
      {.name = "SlowSource", .verdict = passes, .source_slowdown = 15},
      {"SwitchReboots", passes,
       [](Rig& rig, Host& host, Duration since) {
         if (host.self.host() != "r0h0") return;
         host.cut = rig.hosts["r0h1"].cut = since > 5s && since < 70s;
       }},
      {"SlowCard", fails + "it is much slower than before.*", slows},
      {"SlowCardOfUnknownSpeed", fails + "it is much slower than unpatched.*", slows, 0},
      {"GuestsRestart", fails + ". rebooted or shut down.*",
       [](Rig&, Host& host, Duration) {
         harm_guests(host, [](wire::GuestCondition& guest) { guest.set_reboots(1); });
       }},
      {"GuestsHang", fails + "it has a guest that is stopped or unresponsive.*",
       [](Rig&, Host& host, Duration) {
         harm_guests(host,
                     [](wire::GuestCondition& guest) { guest.set_trouble(guest.UNRESPONSIVE); });
       }},
      {"RefusesGuests", fails + "3 moves to it failed.*",
       [](Rig&, Host& host, Duration) { host.refuses = true; }},
      {"FallsSilent", fails + "it is silent after its patch",
       [](Rig&, Host& host, Duration since) { host.cut = since > 8s; }},
      {"RebootsByItself", fails + ".*",
       [](Rig& rig, Host& host, Duration since) {
         if (since == 8s) rig.hosts.power_off(host);
         if (since == 9s) rig.hosts.power_on(host);
       }},
  };
}

INSTANTIATE_TEST_SUITE_P(Rolls, Elections, ::testing::ValuesIn(scenes()),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace ferry::fleet::testing::elections
