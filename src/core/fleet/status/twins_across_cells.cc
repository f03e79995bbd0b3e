#include "core/fleet/status/twins_across_cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/fleet/status/concerns.h"

namespace ferry::fleet {
namespace {

// So a fleet of any size costs each controller about as much.
constexpr Duration kPauseForEachDomain = 100us;
constexpr Duration kTimeToConfirm = 10s;
constexpr size_t kMostSuspects = 1000;

}  // namespace

api::DomainSearch TwinsAcrossCells::next_search(Time now) const {
  api::DomainSearch search;
  search.set_wants_all(now >= list_all_at_);
  for (const uint64_t digest : suspects_) search.add_suspects(digest);
  return search;
}

void TwinsAcrossCells::hear(const api::DomainSearch& search, const Answers& answers, Time asked_at,
                            Time now) {
  judge_runs(answers, asked_at, now);
  suspects_.clear();
  for (const auto& [uuid, suspicion] : suspicions_) {
    suspects_.insert(suspicion.copies.begin()->second.run.digest());
  }
  if (search.wants_all()) find_suspects(answers, now);
}

// By the rule of twins.cc: both hosts must still list it in censuses that were taken after both had
// listed it. The loss of a leader cures nothing, so its cell's copies stand.
void TwinsAcrossCells::judge_runs(const Answers& answers, Time asked_at, Time now) {
  const std::map<std::string, Suspicion> before = std::exchange(suspicions_, {});
  std::map<std::string, Copies> found;
  for (const auto& [uuid, suspicion] : before) {
    for (const auto& [host, copy] : suspicion.copies) {
      const auto cell = answers.find(copy.cell);
      if (cell != answers.end() && cell->second == nullptr) found[uuid][host] = copy;
    }
  }
  for (const auto& [cell, answer] : answers) {
    if (answer == nullptr) continue;
    for (const api::StartedDomains::Run& run : answer->runs()) {
      const Time heard_at = asked_at - static_cast<int64_t>(run.age_ms()) * 1ms;
      found[run.uuid()][run.host()] = Copy{cell, run, heard_at};
    }
  }
  for (const auto& [uuid, copies] : found) {
    Suspicion suspicion{.copies = copies, .since = now};
    if (const auto last = before.find(uuid); last != before.end()) {
      const auto is_same_host = [](const auto& a, const auto& b) { return a.first == b.first; };
      suspicion.is_confirmed = last->second.is_confirmed;
      if (std::ranges::equal(last->second.copies, copies, is_same_host)) {
        suspicion.since = last->second.since;
      }
    }
    std::set<std::string> cells;
    std::set<std::string> sure_cells;
    std::set<std::string> guests;
    for (const auto& [host, copy] : copies) {
      // One end of a move may have been given to another cell.
      if (!copy.run.guest().empty() && !guests.insert(copy.run.guest()).second) continue;
      cells.insert(copy.cell);
      if (!copy.run.is_in_doubt() && copy.heard_at >= suspicion.since + kOldestCensus) {
        sure_cells.insert(copy.cell);
      }
    }
    suspicion.is_confirmed = suspicion.is_confirmed || sure_cells.size() >= 2;
    if (cells.size() >= 2) suspicions_[uuid] = std::move(suspicion);
  }
}

void TwinsAcrossCells::find_suspects(const Answers& answers, Time now) {
  std::vector<std::pair<uint64_t, const api::StartedDomains*>> all;
  bool is_complete = true;
  for (const auto& [cell, answer] : answers) {
    if (answer == nullptr) {
      is_complete = false;
      continue;
    }
    for (const uint64_t digest : answer->all()) all.emplace_back(digest, answer);
  }
  std::ranges::sort(all, {}, [](const auto& entry) { return entry.first; });
  for (size_t index = 1; index < all.size() && suspects_.size() < kMostSuspects; ++index) {
    if (all[index].first == all[index - 1].first && all[index].second != all[index - 1].second) {
      suspects_.insert(all[index].first);
    }
  }
  list_all_at_ = now + kPauseForEachDomain * std::ssize(all);
  if (is_complete && !informed_at_) informed_at_ = now + kTimeToConfirm;
}

void TwinsAcrossCells::add_concerns(api::CellStatus& status) const {
  for (const auto& [uuid, suspicion] : suspicions_) {
    if (!suspicion.is_confirmed) continue;
    std::map<std::string, std::string> names;
    for (const auto& [host, copy] : suspicion.copies) names[host] = copy.run.name();
    add_twins_concern(status, uuid, names);
  }
}

void add_twins_concern(api::CellStatus& status, const std::string& uuid,
                       const std::map<std::string, std::string>& names) {
  const std::string& name = names.begin()->second;
  std::vector<std::string> places;
  for (const auto& [host, called] : names) {
    places.push_back(called == name ? host : fmt::format("{} (as {})", host, called));
  }
  add_concern(
      status, api::Concern::guest_runs_twice, name,
      fmt::format("{} runs on {}, with the UUID {}", name, fmt::join(places, " and on "), uuid));
}

}  // namespace ferry::fleet
