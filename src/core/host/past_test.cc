#include "core/host/testing/rig.h"

namespace ferry::host {
namespace {

class HostPast : public Rig {
 protected:
  void tell(wire::Orders orders) {
    orders.set_term(1);
    orders.set_incarnation(host->report().incarnation());
    orders.set_is_recorded(!orders.wants_past());
    host->on_leaders_orders(orders);
  }

  wire::Past past_after_reboot() {
    std::ignore = host->report();
    saved_state.reset();
    start_agent();
    host->recall(saved_past);
    wire::Orders orders;
    orders.set_wants_past(true);
    tell(orders);
    return host->report().past();
  }
};

TEST_F(HostPast, AGuestDiesWithItsBootAndIsDescribedUntilTheLeaderForgetsIt) {
  create("vm");
  for (int boot = 0; boot < 2; ++boot) {
    const wire::Past past = past_after_reboot();
    ASSERT_EQ(past.ends_size(), 1);
    EXPECT_EQ(past.ends(0).spec().vm(), "vm");
    EXPECT_EQ(host->report().deaths_size(), 1);
  }
  wire::Orders orders;
  orders.add_forget_deaths("vm");
  tell(orders);
  EXPECT_FALSE(past_after_reboot().ends(0).has_spec());
}

TEST_F(HostPast, AGuestThatWasLeavingMayNotHaveDied) {
  create("vm");
  std::ignore = host->report();
  host->obey(move("m", wire::SOURCE));
  EXPECT_EQ(past_after_reboot().ends_size(), 0);
}

TEST_F(HostPast, TheLatestLabelsOutlastTheAgent) {
  const auto guest = create("vm");
  for (const int date : {2, 1}) {
    wire::Orders orders;
    wire::Relabelling& order = *orders.add_relabel();
    order.set_vm("vm");
    order.add_labels("date=" + std::to_string(date));
    order.set_at(date);
    tell(orders);
  }
  start_agent();
  host->recall(saved_past);
  find(*guest);
  const wire::GuestReport image = host->report().guests(0);
  ASSERT_EQ(image.relabelled_at(), 2);
  EXPECT_EQ(image.spec().labels(0), "date=2");
}

TEST_F(HostPast, AFailureIsKeptUntilItIsLiftedAndARollUntilTheNext) {
  wire::Orders orders;
  orders.mutable_standing()->set_failure("it died");
  orders.mutable_standing()->set_roll("roll");
  tell(orders);
  tell({});  // as a leader of 0.4 would
  EXPECT_EQ(past_after_reboot().standing().failure(), "it died");
  orders.mutable_standing()->Clear();
  tell(orders);
  const wire::Standing standing = past_after_reboot().standing();
  EXPECT_EQ(standing.failure(), "");
  EXPECT_EQ(standing.roll(), "roll");
}

}  // namespace
}  // namespace ferry::host
