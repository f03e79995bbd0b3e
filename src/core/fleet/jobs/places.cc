#include "core/fleet/jobs/places.h"

#include <ranges>

namespace ferry::fleet {

const api::Canary::Places& places_of(const api::Job& part, const std::string& hardware) {
  const auto& kinds = part.canary().places().kinds();
  const auto found = std::ranges::find(kinds, hardware, &api::Canary::Places::hardware);
  return found == kinds.end() ? api::Canary::Places::default_instance() : *found;
}

uint32_t places_wanted_elsewhere(const Job& job, const std::string& hardware) {
  return std::ranges::count_if(
      job.watch.other_parts | std::views::values,
      [&](const api::Job& part) { return places_of(part, hardware).wants_one(); });
}

bool borrow_place(const Model& model, const Job& job, const api::Canary::Places& own) {
  if (!own.wants_one()) {
    job.watch.wants_place_since.erase(own.hardware());
    return false;
  }
  const Time since =
      job.watch.wants_place_since.try_emplace(own.hardware(), model.now()).first->second;
  if (own.has_one()) return true;
  uint64_t lent = 0;
  uint64_t taken = 0;
  bool is_earlier = true;
  for (const std::string& cell : job.record->view().cells()) {
    is_earlier &= cell != model.leadership.cell.value;
    const api::Job* part = find(job.watch.other_parts, cell);
    if (part == nullptr) continue;
    const api::Canary::Places& theirs = places_of(*part, own.hardware());
    lent += theirs.lent();
    taken += theirs.has_one() || (is_earlier && theirs.wants_one());
  }
  return taken < lent && job.watch.news_at >= since + kNewsTakes;
}

bool is_proven_by_older_leader(const Job& job, const std::string& hardware) {
  return std::ranges::any_of(job.watch.other_parts | std::views::values, [&](const api::Job& part) {
    return !part.canary().has_places() && std::ranges::count(part.canary().proven(), hardware) > 0;
  });
}

}  // namespace ferry::fleet
