#pragma once

#include <set>
#include <string>

#include "programs/controller/cells/leaders.h"

namespace ferry::controller {

// Settles the claims to disruption budgets of the cells that are led here, by asking every other
// cell what it holds (core/fleet/model/budget_claims.h). It lives on the loop of `leaders`.
class BudgetBroker {
 public:
  BudgetBroker(const Services& services, Leaders& leaders, net::EventLoop& loop);

 private:
  void start_rounds();
  void collect_claim(const std::string& cell);
  void settle_claim(const std::string& cell, const api::BudgetPlaces& claim);

  const Services& services_;
  Leaders& leaders_;
  net::Timer timer_;
  std::set<std::string> busy_cells_;  // those with a round under way
};

}  // namespace ferry::controller
