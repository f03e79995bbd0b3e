#include "core/forecast/budget_shares.h"

#include <algorithm>
#include <set>
#include <utility>

namespace ferry::forecast {
namespace {

uint32_t count_in(const fleet::Places& places, const std::string& group) {
  const auto found = places.find(group);
  return found == places.end() ? 0 : found->second;
}

// Returns how many it got.
uint32_t take(uint32_t wanted, uint32_t& from) {
  const uint32_t taken = std::min(wanted, from);
  from -= taken;
  return taken;
}

}  // namespace

void BudgetShares::add_guest(const fleet::Treatment& treatment) {
  ++guests_;
  for (const auto& [name, max_moving] : treatment.groups) {
    Group& group = groups_[name];
    group.max_moving = max_moving;
    ++group.guests;
    if (max_moving == 0) continue;
    most_guests_for_a_place_ =
        std::max(most_guests_for_a_place_, static_cast<double>(group.guests) / max_moving);
  }
}

std::vector<BudgetShares::Share> BudgetShares::deal(const std::vector<Use>& uses) {
  std::set<std::string> awaited;
  for (const Use& use : uses) {
    for (const auto& [group, guests] : use.awaited) awaited.insert(group);
  }
  std::vector<Share> changed;
  for (const std::string& group : awaited) deal_group(group, uses, changed);
  return changed;
}

// A cell never has more moving than its share, or than it has now. Those add up to the budget at
// most.
void BudgetShares::deal_group(const std::string& name, const std::vector<Use>& uses,
                              std::vector<Share>& changed) {
  Group& group = groups_[name];
  uint32_t unused = group.max_moving;
  for (const Use& use : uses) take(count_in(use.moving, name), unused);
  std::vector<uint32_t> dealt;
  std::set<size_t> left_waiting;
  for (const Use& use : uses) {
    const uint32_t wanted = count_in(use.awaited, name);
    dealt.push_back(take(wanted, unused));
    if (dealt.back() < wanted) left_waiting.insert(use.cell);
  }
  for (size_t index = 0; index < uses.size(); ++index) {
    const size_t cell = uses[index].cell;
    const uint32_t before = group.shares[cell];
    uint32_t share = count_in(uses[index].moving, name) + dealt[index];
    share += take(before - std::min(before, share), unused);  // it keeps what nobody waits for
    // Otherwise a cell could use its places again and again, while another starves.
    const bool does_another_wait = left_waiting.size() > left_waiting.count(cell);
    if (does_another_wait && dealt[index] == 0) share = 0;
    if (share != before) changed.push_back({cell, name, share});
    group.shares[cell] = share;
  }
}

// With 40,000 guests, of which 8,000 share 20 places, every 100th move of the fleet falls to one
// place. If 25 are under way at once, that place is needed for one move's time in every four.
Duration BudgetShares::slack(double move_s, size_t moves) const {
  const double at_once = static_cast<double>(std::max<size_t>(moves, 1));
  const double moves_in_a_turn = guests_ / most_guests_for_a_place_ / at_once;
  return from_seconds(std::max(moves_in_a_turn - 1, 0.0) * move_s);
}

}  // namespace ferry::forecast
