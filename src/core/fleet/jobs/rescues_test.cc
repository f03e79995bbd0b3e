#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

TEST(Rescues, AWaitingPreCopyGivesItsPlaceOnlyToAnUrgentClaimOfAnotherCell) {
  Rig rig(1, 4, 4096);
  rig.hosts.precopies = true;
  rig.submit("kind: rolling hosts: 'r0h0' patch_level: 'new' soak_s: 0", "pilot");
  ASSERT_EQ(rig.finish("pilot").state(), api::Job::completed);
  rig.run(5s);
  rig.create("other", "r0h0", 4096);
  rig.create("full", "r0h3", 4096);
  rig.create("db", "r0h2", 1024, "labels: 'tier=db'");
  api::Rules rules;
  api::Rules::Budget& budget = *rules.add_budgets();
  budget.set_name("quorum");
  budget.set_selector("tier=db");
  budget.set_max_moving(1);
  rig.cell->set_rules(rules);
  rig.hosts.pages_per_step = 2048;
  rig.submit(
      "kind: rolling hosts: 'r0h1' hosts: 'r0h2' patch_level: 'new' canary_hosts: 1 soak_s: 600");
  const auto moves = [&] { return rig.cell->migrations({.active = true}); };
  ASSERT_TRUE(rig.run_until([&] { return !moves().empty() && moves()[0].bytes_done() > 0; }));
  rig.hosts["r0h0"].images.at("other").guest.mutable_condition()->set_trouble(
      wire::GuestCondition::UNRESPONSIVE);
  ASSERT_TRUE(rig.run_until([&] { return !rig.job().held().empty(); }, 5s));

  api::BudgetPlaces claim = rig.cell->held_budgets();
  ASSERT_EQ(claim.places_size(), 1);
  const auto gives_way = [&] {
    rig.cell->hear_of_claim(claim);
    return rig.run_until([&] { return moves().empty(); }, 2s);
  };
  EXPECT_FALSE(gives_way());
  claim.add_urgent_groups(claim.places().begin()->first);
  EXPECT_TRUE(gives_way());
}

}  // namespace
}  // namespace ferry::fleet::testing
