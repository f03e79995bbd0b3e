#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

// An evacuation has moved "db" to r0h1, and its other move ends before a silence is noticed.
class LastLook : public ::testing::Test {
 protected:
  void SetUp() override {
    rig.create("db", "r0h0", 16, "host_selector: 'name!=r0h2' priority: 9");
    rig.create("big", "r0h0", 1024, "host_selector: 'name!=r0h1'");
    rig.hosts["r0h2"].slowdown = 2;
    rig.submit("kind: evacuate hosts: 'r0h0'");
    ASSERT_TRUE(rig.run_until([&] { return rig.job().vms().moved() == 1; }));
    ASSERT_EQ(rig.vm("db").host(), "r0h1");
  }

  void expect_wait() {
    rig.run(60s);
    rig.elect();
    rig.run(60s);
    EXPECT_EQ(rig.job().state(), api::Job::running);
    EXPECT_THAT(rig.job().reason(), HasSubstr("db on r0h1"));
    EXPECT_TRUE(rig.host("r0h0").safe_to_reboot());
  }

  Rig rig{1, 3, 4096, {.power_probe = false}};
  ModelHosts::Host& host = rig.hosts["r0h1"];
};

TEST_F(LastLook, AGuestThatDiedWithItsNewHostFailsTheJob) {
  rig.hosts.power_off(host);
  expect_wait();
  rig.hosts.power_on(host);
  EXPECT_EQ(rig.finish().state(), api::Job::failed);
  EXPECT_EQ(rig.job().vms().lost(), 1U);
}

TEST_F(LastLook, AHostThatWasOnlyCutOffCostsOnlyTime) {
  host.cut = true;
  expect_wait();
  host.cut = false;
  EXPECT_EQ(rig.finish().state(), api::Job::completed);
}

TEST_F(LastLook, AHostThatNeverReturnsFailsTheJob) {
  rig.hosts.power_off(host);
  rig.run(400s);
  EXPECT_EQ(rig.job().state(), api::Job::failed);
  EXPECT_EQ(rig.job().vms().sick(), 1U);
}

}  // namespace
}  // namespace ferry::fleet::testing
