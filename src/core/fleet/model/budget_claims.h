// Keeps a disruption budget across cells, although each cell has a leader of its own.
//
// Before a leader starts a move under a budget, it claims a place. Its controller then asks every
// other cell how many places it holds, and the claim is granted as far as the budget has room. A
// claim counts as held from before the others are asked, so of two cells that claim at once, at
// least one sees the other. Both may be refused, and then try again after a random delay.
//
// Nothing here is stored. A grant lasts only until the next plan, which turns it into recorded
// moves or drops it, so a new leader holds just the places of the moves in flight.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "core/fleet/api.pb.h"
#include "core/fleet/model/rules.h"

namespace ferry::fleet {

class BudgetClaims {
 public:
  // For the planner. The guests that still wait must be noted again after each plan.
  Places take_grants();
  void note_waiting(const Treatment& treatment, bool is_urgent = false);
  // The groups in which an urgent job, of any cell, has waited for a place since the last call.
  std::set<std::string> take_urgent_groups();
  void note_claim_of_another_cell(const api::BudgetPlaces& claim);

  // `moving` counts this cell's moves in flight. A claim replaces the one before, and has no places
  // if no guest waits for any that this cell could be granted.
  api::BudgetPlaces claim(uint64_t id, const Places& moving);
  api::BudgetPlaces held(Places moving) const;
  // `elsewhere` has the claim's id, and the sum of the other cells' places. Returns whether any
  // place was granted.
  bool settle(const api::BudgetPlaces& elsewhere, const Places& moving);
  // Whether the last claim was refused because some cell could not count its moves.
  bool lacks_a_count() const { return lacks_a_count_; }

  // A forecast settles no claims for a large roll, but gives each cell shares that last
  // (core/forecast/budget_shares.h). Before each plan, what is unused of those is granted.
  Places awaited() const;
  bool set_share(const std::string& group, uint32_t places);  // returns whether it has grown
  bool has_shares() const { return !shares_.empty(); }
  void grant_shares(const Places& moving);

 private:
  struct Request {
    uint32_t places = 0;
    uint32_t max_moving = 0;
    bool is_urgent = false;
  };

  std::map<std::string, Request> waiting_;
  std::map<std::string, Request> claimed_;
  uint64_t claim_id_ = 0;
  Places granted_;
  Places shares_;
  std::set<std::string> urgent_groups_;
  bool lacks_a_count_ = false;
};

}  // namespace ferry::fleet
