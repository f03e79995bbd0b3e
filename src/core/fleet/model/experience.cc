#include "core/fleet/model/experience.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace ferry::fleet {
namespace {

constexpr size_t kDeparturesKept = 4;
constexpr size_t kOutagesKept = 16;
// A longer outage is a repair or a switch's reboot, and no worse a sign than one of this length.
constexpr Duration kLongestCounted = 60s;
// Outages that are shorter than this, and this close together, look like a link that still flaps.
constexpr Duration kBrief = 10s;
constexpr Duration kLeastSettling = 500ms;
constexpr Duration kMostSettling = 5s;

// After one failure, a move is expected to need this many more tries.
constexpr double kFirstDistrust = 8;
constexpr double kLeastLossS = 10;
constexpr Duration kFirstHalfLife = 2min;
constexpr int kMostDoublings = 4;
// Until then, another failure still counts as a repeat.
constexpr int kHalfLivesRemembered = 15;

constexpr uint32_t kRejectionsThatLast = 3;
constexpr Duration kTimeThatRejectionsLast = 30s;  // longer than a restart of libvirtd
constexpr Duration kTryRejecterAgainAfter = 10min;

}  // namespace

void Outages::add(Time began, Time ended) {
  if (spells_.size() == kOutagesKept) spells_.erase(spells_.begin());
  spells_.push_back({began, ended});
}

void Outages::excuse_since(Time time) {
  for (Spell& spell : spells_) spell.is_excused |= spell.ended > time;
}

// A host must be up for as long as it has just been down in brief outages.
Duration Outages::time_to_settle() const {
  Duration down{};
  for (const Spell& spell : spells_) {
    const Duration length = spell.ended - spell.began;
    if (length < kBrief && spells_.back().began - spell.ended < kBrief) down += length;
  }
  return std::clamp(down, kLeastSettling, kMostSettling);
}

double Outages::share_down(Time now) const {
  double worst = 0;
  Duration down{};
  for (const Spell& spell : spells_ | std::views::reverse) {
    if (spell.is_excused) continue;
    worst = std::max(worst, to_seconds(down) / to_seconds(now - spell.began));
    down += std::min(spell.ended - spell.began, kLongestCounted);
  }
  return worst;
}

void Departures::add(const Host& destination, double bytes, double seconds) {
  if (moves_.size() == kDeparturesKept) moves_.erase(moves_.begin());
  moves_.emplace_back(&destination, Sum{bytes, seconds});
}

Departures::Sum Departures::sum(const std::function<bool(const Host&)>& counts_destination) const {
  Sum all;
  for (const auto& [destination, move] : moves_) {
    if (!counts_destination(*destination)) continue;
    all.bytes += move.bytes;
    all.seconds += move.seconds;
  }
  return all;
}

void Setbacks::add(Time now, double lost_s) {
  count_ = is_forgotten(now) ? 1 : std::min(count_ + 1, kMostDoublings + 1);
  last_at_ = now;
  lost_s_ = std::max(lost_s, kLeastLossS);
}

Risk Setbacks::risk(Time now) const {
  if (is_forgotten(now)) return {};
  const double times = std::exp2(count_ - 1);
  const double half_lives = to_seconds(now - last_at_) / (times * to_seconds(kFirstHalfLife));
  return {1 + kFirstDistrust * times * std::exp2(-half_lives), lost_s_};
}

bool Setbacks::is_forgotten(Time now) const {
  return count_ == 0 ||
         now - last_at_ > kHalfLivesRemembered * (1 << (count_ - 1)) * kFirstHalfLife;
}

void Rejections::add(std::string_view job, const Host& destination, std::string reason, Time now) {
  if (job != job_ || now - last_at_ > 2 * kTryRejecterAgainAfter) {
    *this = Rejections();
    job_ = job;
    first_at_ = now;
  }
  ++count_;
  last_at_ = now;
  last_reason_ = std::move(reason);
  std::erase_if(by_, [&](const auto& entry) { return entry.first == &destination; });
  by_.emplace_back(&destination, now);
}

std::vector<const Host*> Rejections::lasting(Time now) const {
  std::vector<const Host*> hosts;
  if (count_ < kRejectionsThatLast || last_at_ - first_at_ < kTimeThatRejectionsLast) return hosts;
  for (const auto& [host, at] : by_) {
    if (now - at < kTryRejecterAgainAfter) hosts.push_back(host);
  }
  return hosts;
}

}  // namespace ferry::fleet
