// Hosts that an operator reboots, with no patch command.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

class ByHand : public ::testing::Test {
 protected:
  void roll(const std::string& more = "patch_level: 'new'") {
    rig.reboots_safe_hosts = false;
    rig.submit("kind: rolling hosts: 'r0h0' patch_deadline_s: 100 " + more);
    rig.run(5s);
  }

  Rig rig{1, 2, 2048};
  ModelHosts::Host& host = rig.hosts["r0h0"];
};

TEST_F(ByHand, APausedRollOffersNoHostAndStopsItsDeadline) {
  roll();
  ASSERT_TRUE(rig.host("r0h0").safe_to_reboot());
  rig.command("pause_job: 'job'");
  EXPECT_FALSE(rig.host("r0h0").safe_to_reboot());
  rig.run(200s);
  rig.command("resume_job: 'job'");
  rig.run(90s);
  EXPECT_TRUE(rig.host("r0h0").safe_to_reboot());
  rig.run(20s);
  EXPECT_TRUE(rig.job().halted());
}

TEST_F(ByHand, AHostThatIsMarkedAsPatchedTakesItsFilesLevel) {
  roll();
  host.self.set_level_has_changed(true);
  host.self.set_level_in_file("new");
  rig.command("host_patched: 'r0h0'");
  EXPECT_EQ(rig.finish().reason(), "");
  EXPECT_EQ(rig.host("r0h0").patch_level(), "new");
}

TEST_F(ByHand, OneThatLacksTheLevelIsNamed) {
  roll();
  rig.command("host_patched: 'r0h0'");
  EXPECT_THAT(rig.finish().reason(), ::testing::HasSubstr("r0h0 counts as patched, but is at"));
}

TEST_F(ByHand, ALevelThatChangesBeforeAHostsTurnIsNoPatch) {
  host.self.set_patch_level("old");
  rig.run(1s);
  roll("not_before: 1e12");
  host.self.set_patch_level("other");
  rig.run(5s);
  EXPECT_FALSE(rig.host("r0h0").patched());
}

TEST_F(ByHand, AHostThatIsFoundPatchedTakesTheCanarysPlaceAtOnce) {
  rig.reboots_safe_hosts = false;
  rig.create("db", "r0h0", 16);
  rig.create("web", "r0h1", 32);
  rig.submit("kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: 100");
  rig.await("db", wire::GuestReport::FROZEN);
  rig.command("pause_job: 'job'");
  rig.run(5s);
  ASSERT_EQ(rig.host("r0h0").state(), api::draining);
  rig.depose();
  rig.hosts["r0h1"].self.set_patch_level("new");
  rig.store.at("job/job").mutable_job()->mutable_view()->set_state(api::Job::running);
  rig.elect();
  rig.run(20s);
  EXPECT_FALSE(rig.host("r0h0").safe_to_reboot());
}

// A flash that fails and falls back looks just the same.
TEST_F(ByHand, OneThatOnlyLosesPowerFailsAndCanBeRetried) {
  roll();
  rig.hosts.power_off(host);
  rig.hosts.power_on(host);
  rig.run(5s);
  EXPECT_THAT(rig.job().reason(), ::testing::HasSubstr("it came back at level ''"));
  rig.reboots_safe_hosts = true;
  rig.command("retry_host: 'r0h0'");
  rig.command("resume_job: 'job'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(ByHand, ARestoredRollFailsNoHostWhileItWaitsToBeResumed) {
  roll();
  rig.depose();
  rig.hosts.power_off(host);
  host.self.set_patch_level("new");
  rig.hosts.power_on(host);
  ++rig.store_id;
  rig.elect();
  rig.run(200s);
  rig.command("resume_job: 'job'");
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(ByHand, ACancelLeavesClosedAHostThatSaidSafeUnheard) {
  rig.create("db", "r0h0", 16);
  rig.submit("kind: evacuate hosts: 'r0h0' not_before: 1e12");
  rig.run(1s);
  host.cut = true;
  rig.hosts.kill_guest(host, "db");
  rig.command("cancel_job: 'job'");
  ASSERT_EQ(rig.finish().state(), api::Job::cancelled);
  ASSERT_TRUE(host.self.safe_to_reboot());
  host.cut = false;
  rig.run(5s);
  EXPECT_EQ(rig.host("r0h0").state(), api::safe_to_reboot);
  rig.command("uncordon_host: 'r0h0'");
  rig.run(5s);
  EXPECT_FALSE(host.self.cordoned());
}

}  // namespace
}  // namespace ferry::fleet::testing
