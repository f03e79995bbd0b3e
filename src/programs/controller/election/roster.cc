#include "programs/controller/election/roster.h"

#include <algorithm>

#include "io/store/keys.h"
#include "wire/features.h"

namespace ferry::controller {
namespace {

constexpr Duration kDeadAfter = kLease + 100ms;
// A longer gap between readings means that we or the store were away, so it is not counted as the
// other controllers' silence.
constexpr Duration kLongestCountedGap = 300ms;
constexpr Duration kSteadyAfter = 5s;

}  // namespace

bool Roster::Member::is_alive() const { return silent_for < kDeadAfter && !heartbeat.stopped(); }

void Roster::observe(const std::vector<store::Entry>& entries, Time now) {
  const Duration gap = std::min(now - last_reading_.value_or(now), kLongestCountedGap);
  const bool is_first_reading = !last_reading_;
  last_reading_ = now;
  auto before = std::exchange(members_, {});
  cells_.clear();

  for (const store::Entry& entry : entries) {
    if (entry.key.starts_with(store::keys::kLeaders)) {
      Cell& cell = cells_[CellId(entry.key.substr(store::keys::kLeaders.size()))];
      cell.record.ParseFromString(entry.value);
      cell.written_at = entry.written_at;
    } else if (entry.key.starts_with(store::keys::kControllers)) {
      const std::string name = entry.key.substr(store::keys::kControllers.size());
      const Member& old = before[name];
      Member& member = members_[name];
      member.heartbeat.ParseFromString(entry.value);
      member.written_at = entry.written_at;
      if (member.written_at == old.written_at) member.silent_for = old.silent_for + gap;
      member.has_beaten =
          old.has_beaten || (!is_first_reading && member.written_at != old.written_at);
      if (member.is_alive() && member.heartbeat.boot() == old.heartbeat.boot()) {
        member.alive_for = old.alive_for + gap;
      }
    }
  }

  for (const auto& [name, member] : members_) {
    if (!member.is_alive()) continue;
    for (const auto& [cell, term] : member.heartbeat.highest_terms()) {
      Term& highest = cells_[CellId(cell)].highest_term;
      highest = std::max(highest, Term(term));
    }
  }
}

std::set<CellId> Roster::drop_unlisted_cells() {
  std::set<CellId> dropped;
  for (const auto& cell : cells_) {
    const auto names_it = [&](const auto& member) {
      return member.second.is_alive() &&
             member.second.heartbeat.highest_terms().contains(cell.first.value);
    };
    if (std::ranges::none_of(members_, names_it)) dropped.insert(cell.first);
  }
  for (const CellId& cell : dropped) cells_.erase(cell);
  return dropped;
}

const Roster::Member* Roster::holder(const Cell& entry) const {
  const auto found = members_.find(entry.record.controller());
  if (found == members_.end()) return nullptr;
  const Member& member = found->second;
  return member.is_alive() && member.heartbeat.boot() == entry.record.boot() ? &member : nullptr;
}

// A heartbeat that was sent before the claim may be an earlier run's, which the network has held
// up. It does not show that the run which claimed the cell has ended.
bool Roster::may_have_lease(const Cell& entry) const {
  const auto found = members_.find(entry.record.controller());
  if (found == members_.end()) return false;
  const Member& member = found->second;
  return member.silent_for < kDeadAfter && member.heartbeat.has_follows() &&
         member.heartbeat.follows() < entry.written_at;
}

std::map<std::string, std::vector<CellId>> Roster::cells_of_the_living() const {
  std::map<std::string, std::vector<CellId>> cells;
  for (const auto& [name, member] : members_) {
    if (member.is_alive()) cells[name];
  }
  for (const auto& [cell, entry] : cells_) {
    if (holder(entry) != nullptr) cells[entry.record.controller()].push_back(cell);
  }
  return cells;
}

std::vector<CellId> Roster::cells_to_claim(const std::string& controller) const {
  auto cells = cells_of_the_living();
  std::erase_if(cells,
                [&](const auto& one) { return members_.at(one.first).heartbeat.stands_aside(); });
  // All must pick the same controller.
  const bool all_know = std::ranges::all_of(cells, [&](const auto& one) {
    return wire::has_feature(members_.at(one.first).heartbeat, wire::Feature::kLastResortLeaders);
  });
  std::vector<CellId> ours;
  for (const auto& [cell, entry] : cells_) {
    if (holder(entry) != nullptr || cells.empty()) continue;
    auto& [name, led] = *std::ranges::min_element(cells, {}, [&, &cell = cell](const auto& pair) {
      const Heartbeat& said = members_.at(pair.first).heartbeat;
      const bool is_last_resort = all_know && said.lacked_hosts() &&
                                  std::ranges::count(said.stranded_cells(), cell.value) == 0;
      return std::pair(is_last_resort, pair.second.size());
    });
    led.push_back(cell);
    const bool must_wait = entry.record.controller() != controller && may_have_lease(entry);
    if (name == controller && !must_wait) ours.push_back(cell);
  }
  return ours;
}

std::optional<CellId> Roster::cell_to_give_up(const std::string& controller) const {
  auto cells = cells_of_the_living();
  const std::vector<CellId>& ours = cells[controller];
  const bool all_led = std::ranges::all_of(cells_, [&](auto& pair) { return holder(pair.second); });
  const bool uneven = std::ranges::any_of(cells, [&](const auto& pair) {
    return pair.second.size() + 2 <= ours.size() &&
           !members_.at(pair.first).heartbeat.stands_aside() &&
           !members_.at(pair.first).heartbeat.lacked_hosts() &&
           members_.at(pair.first).alive_for >= kSteadyAfter;
  });
  if (!all_led || !uneven) return std::nullopt;
  return ours.back();
}

}  // namespace ferry::controller
