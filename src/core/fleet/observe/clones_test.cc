#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

class Clones : public ::testing::Test {
 protected:
  Clones() { host.self.set_board("first"); }

  bool refuses_a_boot_on(const std::string& board) {
    wire::Report report = host.self;
    report.set_incarnation(report.incarnation() + 1000);
    report.set_board(board);
    return rig.cell->may_be_a_clone(report);
  }

  Rig rig{1, 2, 2048};
  ModelHosts::Host& host = rig.hosts["r0h0"];
};

TEST_F(Clones, ALeaderThatHasNeverHeardTheHostKnowsItsBoard) {
  rig.create("guest", "r0h0", 512);
  rig.run(2s);
  host.self.clear_board();  // its agent goes back to 0.3
  rig.run(2s);
  host.cut = true;
  rig.elect();
  EXPECT_TRUE(refuses_a_boot_on("second"));
  EXPECT_TRUE(refuses_a_boot_on("none"));
  EXPECT_FALSE(refuses_a_boot_on("first"));
  EXPECT_FALSE(refuses_a_boot_on(""));
}

TEST_F(Clones, ABackupsRecordYieldsOnlyToABootThatAStoreHasRecorded) {
  rig.create("guest", "r0h0", 512);
  rig.run(2s);
  host.cut = true;
  ++rig.store_id;
  rig.elect();
  wire::Report mended = host.self;
  mended.set_incarnation(mended.incarnation() + 1000);
  mended.set_board("second");
  ASSERT_FALSE(rig.cell->may_be_a_clone(mended));  // it has yet to be asked for its past
  rig.cell->handle_connected(HostId("r0h0"), rig.now);
  rig.cell->handle_report(mended, rig.now);
  mended.set_highest_term(2);
  mended.set_orders_sequence(1000);
  mended.mutable_past()->set_recorded_boot(host.self.incarnation());
  EXPECT_TRUE(rig.cell->may_be_a_clone(mended));
  mended.mutable_past()->set_recorded_boot(mended.incarnation());
  EXPECT_FALSE(rig.cell->may_be_a_clone(mended));
}

TEST_F(Clones, OnlyAHostWithNoVmMayChangeItsBoard) {
  rig.run(2s);
  EXPECT_FALSE(refuses_a_boot_on("second"));
  host.self.mutable_census()->add_domains()->set_name("legacy");
  rig.run(2s);
  EXPECT_TRUE(refuses_a_boot_on("second"));
}

}  // namespace
}  // namespace ferry::fleet::testing
