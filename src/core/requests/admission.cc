#include "core/requests/admission.h"

#include <iterator>

namespace ferry::requests {

void Admission::handle_arrived(Id id, Time now) { line_.emplace_back(id, now); }

void Admission::handle_ended(Id id) { under_way_.erase(id); }

Admission::Verdicts Admission::poll(Time now) {
  Verdicts verdicts;
  for (; !line_.empty(); line_.pop_front()) {
    const auto [id, arrived_at] = line_.front();
    if (now - arrived_at >= kLongestWait) {
      verdicts.refused.push_back(id);
    } else if (has_place(now)) {
      under_way_[id] = now;
      verdicts.admitted.push_back(id);
    } else {
      break;
    }
  }
  return verdicts;
}

std::optional<Time> Admission::next_poll_at() const {
  if (line_.empty()) return std::nullopt;
  return line_.front().second + kLongestWait;
}

// A few changes that wait for a silent cell must not take places from all the others.
bool Admission::has_place(Time now) const {
  if (under_way_.size() < kFewestPlaces) return true;
  if (under_way_.size() >= kMostPlaces) return false;
  const auto quarter = static_cast<std::ptrdiff_t>(under_way_.size() / 4);
  return now - std::next(under_way_.begin(), quarter)->second < kSlow;
}

}  // namespace ferry::requests
