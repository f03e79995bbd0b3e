// What a leader makes of a move whose later passes take long.
#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::later_passes {
namespace {

Settings soon_stuck() {
  Settings settings;
  settings.stuck_job = 10s;
  return settings;
}

// Its first pass has ended, and its guest is not handed over.
class LaterPasses : public ::testing::Test {
 protected:
  void SetUp() override {
    rig.hosts.precopies = true;
    rig.create("vm", "r0h0", 1024);
    source().ignores_stop = true;
    rig.submit("hosts: 'r0h0' mode: hybrid");
    rig.await("vm", wire::GuestReport::INCOMING);
    destination().set_data_pages_arrived(destination().data_pages());
    rig.after_step = [this] {
      if (!is_sending || !source().outbound) return;
      source().outbound->set_pages_sent(source().outbound->pages_sent() + 100);
    };
  }
  ModelHosts::Image& source() { return rig.hosts["r0h0"].images.at("vm"); }
  wire::MigrationReport& destination() { return *rig.hosts["r0h1"].images.at("vm").inbound; }

  Rig rig{1, 2, 2048, soon_stuck()};
  bool is_sending = true;
};

TEST_F(LaterPasses, AJobIsStuckOnlyOnceTheyStop) {
  rig.run(30s);
  EXPECT_FALSE(rig.job().stuck());
  is_sending = false;
  rig.run(15s);
  EXPECT_TRUE(rig.job().stuck());
}

TEST_F(LaterPasses, PagesThatDoNotArriveAreNoProgress) {
  destination().set_stuck_for_ms(5000);
  rig.run(15s);
  EXPECT_TRUE(rig.job().stuck());
}

TEST_F(LaterPasses, AnElectionDoesNotFreeAJobThatIsStuck) {
  rig.run(2s);
  is_sending = false;
  rig.run(15s);
  ASSERT_TRUE(rig.job().stuck());
  rig.elect();
  rig.run(4s);
  EXPECT_TRUE(rig.job().stuck());
}

}  // namespace
}  // namespace ferry::fleet::testing::later_passes
