#include "core/host/testing/rig.h"

namespace ferry::host {
namespace {

// Begins with a real VM that has been ordered deleted twice, and has yet to close its disks.
class HostDeletion : public Rig {
 protected:
  void SetUp() override {
    guest = create("vm");
    guest->has_qemu = true;
    wire::Orders orders;
    orders.add_remove()->set_vm("vm");
    orders.mutable_remove(0)->set_generation(1);
    host->obey(orders);
    run_for(9s);
    host->obey(orders);
    host->tick();
    ASSERT_EQ(std::exchange(actions, {}), (Actions{"ask to end", "tombstone"}));
    ASSERT_EQ(guest->saved_tombstone.id(), "");
    ASSERT_EQ(host->report().guests_size(), 1);
  }

  void expect_deleted() {
    EXPECT_EQ(actions, (Actions{"tombstone", "kill", "erase"}));
    EXPECT_EQ(host->report().guests_size(), 0);
    EXPECT_EQ(host->report().outcomes_size(), 0);
  }

  std::shared_ptr<FakeGuest> guest;
};

TEST_F(HostDeletion, ItEndsWithQemu) {
  guest->has_qemu = false;
  host->tick();
  expect_deleted();
}

TEST_F(HostDeletion, TheEndOfItsProcessIsNoDeath) {
  host->on_exit(guest, "QEMU ended");
  expect_deleted();
}

TEST_F(HostDeletion, AQemuThatHangsIsKilled) {
  run_for(1s);
  host->tick();
  expect_deleted();
}

TEST_F(HostDeletion, AnImageThatWasHandedOverMeanwhileStays) {
  guest->outbound_block.phase = migration::SourcePhase::kCommitted;
  host->on_exit(guest, "QEMU ended");
  EXPECT_THAT(actions, testing::Not(testing::Contains("erase")));
  EXPECT_EQ(host->report().guests_size(), 1);
}

}  // namespace
}  // namespace ferry::host
