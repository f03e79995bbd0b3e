#include "core/fleet/model/budget_claims.h"

#include <algorithm>
#include <utility>

namespace ferry::fleet {
namespace {

uint64_t count_in(const auto& places, const std::string& group) {
  const auto found = places.find(group);
  return found == places.end() ? 0 : found->second;
}

uint32_t room(uint32_t max_moving, uint64_t held) {
  return max_moving - std::min<uint64_t>(max_moving, held);
}

}  // namespace

Places BudgetClaims::take_grants() {
  waiting_.clear();
  return std::exchange(granted_, {});
}

void BudgetClaims::note_waiting(const Treatment& treatment, bool is_urgent) {
  for (const Treatment::Group& group : treatment.groups) {
    Request& request = waiting_[group.name];
    ++request.places;
    request.max_moving = group.max_moving;
    request.is_urgent |= is_urgent;
    if (is_urgent) urgent_groups_.insert(group.name);
  }
}

std::set<std::string> BudgetClaims::take_urgent_groups() {
  return std::exchange(urgent_groups_, {});
}

void BudgetClaims::note_claim_of_another_cell(const api::BudgetPlaces& claim) {
  urgent_groups_.insert(claim.urgent_groups().begin(), claim.urgent_groups().end());
}

api::BudgetPlaces BudgetClaims::claim(uint64_t id, const Places& moving) {
  claim_id_ = id;
  claimed_.clear();
  api::BudgetPlaces claim;
  claim.set_claim(id);
  if (!granted_.empty()) return claim;  // the planner has yet to use the last grant
  for (const auto& [group, request] : waiting_) {
    const uint32_t places =
        std::min(request.places, room(request.max_moving, count_in(moving, group)));
    if (places == 0) continue;
    claimed_[group] = {places, request.max_moving};
    (*claim.mutable_places())[group] = places;
    if (request.is_urgent) claim.add_urgent_groups(group);
  }
  return claim;
}

api::BudgetPlaces BudgetClaims::held(Places moving) const {
  for (const auto& [group, request] : claimed_) moving[group] += request.places;
  for (const auto& [group, places] : granted_) moving[group] += places;
  api::BudgetPlaces held;
  held.mutable_places()->insert(moving.begin(), moving.end());
  return held;
}

bool BudgetClaims::settle(const api::BudgetPlaces& elsewhere, const Places& moving) {
  if (elsewhere.claim() != claim_id_) return false;
  lacks_a_count_ = elsewhere.incomplete();
  for (const auto& [group, request] : std::exchange(claimed_, {})) {
    const uint64_t held = count_in(moving, group) + count_in(elsewhere.places(), group);
    const uint32_t places = std::min(request.places, room(request.max_moving, held));
    if (places > 0 && !elsewhere.incomplete()) granted_[group] = places;
  }
  return !granted_.empty();
}

Places BudgetClaims::awaited() const {
  Places awaited;
  for (const auto& [group, request] : waiting_) awaited[group] = request.places;
  return awaited;
}

bool BudgetClaims::set_share(const std::string& group, uint32_t places) {
  const bool has_grown = std::exchange(shares_[group], places) < places;
  if (places == 0) shares_.erase(group);
  return has_grown;
}

void BudgetClaims::grant_shares(const Places& moving) {
  for (const auto& [group, share] : shares_) granted_[group] = room(share, count_in(moving, group));
}

}  // namespace ferry::fleet
