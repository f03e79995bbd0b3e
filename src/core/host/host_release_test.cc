#include "core/host/testing/rig.h"
#include "wire/census.h"

namespace ferry::host {
namespace {

// Begins with a real VM that an earlier agent left.
class HostRelease : public Rig {
 protected:
  void SetUp() override {
    wire::VmSpec spec = spec_of("vm");
    spec.mutable_machine();
    guest = std::make_shared<FakeGuest>(actions, spec, Generation(1));
    host->adopt(guest, {});
    host->on_attached(guest);
    actions.clear();
  }

  void order_release(uint64_t generation = 1) {
    wire::Orders orders;
    orders.add_release()->set_vm("vm");
    orders.mutable_release(0)->set_generation(generation);
    host->obey(orders);
  }

  void end_with(const std::string& reason) {
    guest->says.set_trouble(wire::GuestCondition::SHUT_DOWN);
    guest->says.set_reason(reason);
    host->tick();
  }

  std::shared_ptr<FakeGuest> guest;
};

TEST_F(HostRelease, ItsVmIsSpared) {
  order_release();
  end_with(wire::kReleased);
  EXPECT_EQ(actions, (Actions{"ask to release", "tombstone", "let go", "outcome", "erase"}));
  const wire::Report report = host->report();
  ASSERT_EQ(report.outcomes_size(), 1);
  EXPECT_TRUE(report.outcomes(0).shut_down());
  EXPECT_EQ(report.outcomes(0).reason(), wire::kReleased);
}

TEST_F(HostRelease, AProcessThatEndsBeforeItsAnswerLosesNoGuest) {
  order_release();
  host->on_exit(guest, wire::kReleased);
  const wire::Report report = host->report();
  ASSERT_EQ(report.outcomes_size(), 1);
  EXPECT_TRUE(report.outcomes(0).shut_down());
}

TEST_F(HostRelease, AVmThatShutsDownInsteadIsEnded) {
  order_release();
  end_with("the guest shut itself down");
  EXPECT_THAT(actions, testing::Contains("kill"));
}

TEST_F(HostRelease, NeitherAnotherGenerationNorAHandedOverImageIsReleased) {
  order_release(2);
  guest->outbound_block.phase = migration::SourcePhase::kCommitted;
  order_release();
  EXPECT_EQ(actions, Actions());
}

}  // namespace
}  // namespace ferry::host
