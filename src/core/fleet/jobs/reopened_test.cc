// A host that has failed in a roll, and that an operator opens to guests again.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

// The first host gets the level, but is back too late. The rest of the roll has yet to begin.
class ReopenedHost : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    rig.reboots_safe_hosts = false;
    rig.submit(fmt::format(
        "kind: rolling hosts: 'all' {} max_hosts_down: 1 patch_deadline_s: 60 canary_hosts: 0",
        GetParam() ? "patch_level: 'new'" : ""));
    ASSERT_TRUE(rig.run_until([&] { return rig.job().halted(); }));
    name = rig.job().failures(0).host();
    ModelHosts::Host& host = rig.hosts[name];
    rig.hosts.power_off(host);
    host.self.set_patch_level("new");
    rig.hosts.power_on(host);
    rig.run(2s);
    ASSERT_FALSE(rig.command("skip_host: '" + name + "'").has_error());
    ASSERT_FALSE(rig.command("uncordon_host: '" + name + "'").has_error());
    ASSERT_TRUE(rig.run_until([&] { return rig.host(name).state() == api::in_service; }));
    ASSERT_FALSE(rig.command("resume_job: 'job'").has_error());
    rig.run(2s);
    rig.create("vm", name, 512);
    ASSERT_EQ(rig.job().held(), "");
  }

  Rig rig{1, 4, 2048};
  std::string name;
};

TEST_P(ReopenedHost, FailsAgainAndHaltsTheRollIfAGuestDiesOnIt) {
  rig.hosts.kill_guest(rig.hosts[name], "vm");
  rig.run(2s);
  EXPECT_TRUE(rig.job().halted());
  EXPECT_THAT(rig.job().reason(), HasSubstr("vm was lost on it"));
  EXPECT_FALSE(rig.job().failures(0).skipped());
  EXPECT_EQ(rig.host(name).state(), api::cordoned);
}

TEST_P(ReopenedHost, HoldsTheRollWhileAGuestHangsOnIt) {
  wire::GuestCondition& condition = *rig.hosts[name].images.at("vm").guest.mutable_condition();
  condition.set_trouble(wire::GuestCondition::UNRESPONSIVE);
  for (int leaders = 0; leaders < 2; ++leaders) {
    rig.run(3s);
    EXPECT_THAT(rig.job().held(), HasSubstr(name + " has a guest that is stopped or unresponsive"));
    rig.elect();
  }
  condition.Clear();
  rig.run(3s);
  EXPECT_EQ(rig.job().held(), "");
}

TEST_P(ReopenedHost, HoldsTheRollWhileItIsSilentUnlessItIsCordoned) {
  rig.hosts[name].cut = true;
  rig.run(5s);
  EXPECT_THAT(rig.job().held(), HasSubstr(name + " is silent"));
  rig.command("cordon_host { host: '" + name + "' }");
  rig.run(1s);
  EXPECT_EQ(rig.job().held(), "");
}

INSTANTIATE_TEST_SUITE_P(WithALevelOrWithout, ReopenedHost, ::testing::Bool());

TEST(ReturnedCanary, HoldsUpTheNextRollByItsSilenceOnlyUntilItHasAGuestAgain) {
  for (const bool has_guest : {false, true}) {
    Rig rig(1, 3, 2048);
    rig.reboots_safe_hosts = false;
    const std::string roll = "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1";
    const auto offered = [&] { return rig.cell->hosts({.states = {"patching"}}); };
    rig.submit(roll, "first");
    ASSERT_TRUE(rig.run_until([&] { return !offered().empty(); }));
    const std::string canary = offered()[0].id();
    rig.run(1s);
    rig.command("cancel_job: 'first'");
    rig.finish("first");
    rig.command("uncordon_host: '" + canary + "'");
    rig.run(2s);
    if (has_guest) rig.create("vm", canary, 512);
    rig.hosts[canary].cut = true;
    rig.run(10s);
    rig.submit(roll);
    EXPECT_EQ(rig.run_until([&] { return !offered().empty(); }, 30s), has_guest);
  }
}

TEST(ClosedDestination, IsNamedInPlaceOfALackOfRoom) {
  Rig rig(1, 3, 2048);
  rig.create("vm", "r0h0", 512);
  rig.create("other", "r0h1", 512);
  rig.command("cordon_host { host: 'r0h1' }");
  rig.run(1s);
  const std::string request = "kind: migrate vm: 'vm' destination: 'r0h1' ";
  const std::string why = "r0h1 takes no guests, as it is cordoned";
  EXPECT_EQ(rig.submit(request + "dry_run: true").plan().unplaced(0).reason(), why);
  rig.submit(request);
  EXPECT_THAT(rig.finish().reason(), HasSubstr(why));
}

}  // namespace
}  // namespace ferry::fleet::testing
