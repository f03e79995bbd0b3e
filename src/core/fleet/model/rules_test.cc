#include "core/fleet/model/rules.h"

#include <gtest/gtest.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

api::Rules rules_with_limit(uint32_t ms) {
  api::Rules rules;
  api::Rules::Policy& policy = *rules.add_policies();
  policy.set_name("policy");
  policy.set_whole_handover_ms(ms);
  return rules;
}

uint32_t limit_of_a_move(const api::Rules& rules, const std::string& request) {
  Rig rig(1, 2, 2048, {.whole_handover_ms = 100});
  rig.cell->set_rules(rules);
  rig.create("vm", "r0h0", 512);
  rig.submit("kind: migrate vm: 'vm' " + request);
  const auto& outbound = rig.await("vm", wire::GuestReport::FROZEN).images.at("vm").outbound;
  return outbound.value().spec().whole_handover_ms();
}

TEST(WholeHandoverLimit, IsThePolicysOrElseTheJobsOrElseTheControllers) {
  EXPECT_EQ(limit_of_a_move({}, ""), 100);
  EXPECT_EQ(limit_of_a_move({}, "whole_handover_ms: 0"), 0);
  EXPECT_EQ(limit_of_a_move({}, "whole_handover_ms: 500"), 500);
  EXPECT_EQ(limit_of_a_move(rules_with_limit(0), "whole_handover_ms: 500"), 0);
  EXPECT_EQ(limit_of_a_move(rules_with_limit(30), ""), 30);
}

TEST(WholeHandoverLimit, OfAPolicyIsBounded) {
  EXPECT_TRUE(check_rules(rules_with_limit(5000)));
  EXPECT_EQ(check_rules(rules_with_limit(5001)).error(),
            "policy: 'whole_handover_ms' must be at most 5000");
}

TEST(Budgets, OneThatCouldLimitNothingIsRefused) {
  const auto is_taken = [](const std::string& selector, const std::string& for_each) {
    api::Rules rules;
    api::Rules::Budget& budget = *rules.add_budgets();
    budget.set_name("quorum");
    budget.set_selector(selector);
    budget.set_for_each(for_each);
    budget.set_max_moving(1);
    return check_rules(rules).has_value();
  };
  for (const char* key :
       {"cluster,zone", "cluster=a", "!cluster", "cluster ", "name", "rack", "cell"}) {
    EXPECT_FALSE(is_taken("tier=db", key)) << key;
  }
  for (const char* selector : {"rack=r0", "tier=db,cell", "tier=db,tier=web"}) {
    EXPECT_FALSE(is_taken(selector, "")) << selector;
  }
  EXPECT_TRUE(is_taken("tier=db,tier!=web,zone!=a,zone!=b", "example.org/cluster"));
  EXPECT_TRUE(is_taken("name=db", ""));
}

}  // namespace
}  // namespace ferry::fleet::testing
