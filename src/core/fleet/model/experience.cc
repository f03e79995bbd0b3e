#include "core/fleet/model/experience.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "core/fleet/planner/links.h"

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
constexpr Duration kRejectionsAreForgottenAfter = 20min;

// Of what a narrow uplink carried, while some of its moves yield. Under this they yield in vain.
constexpr double kLeastShareKept = 0.75;
constexpr Duration kShortestWindow = 1s;
// Hosts report twice a second, so an uplink that shows nothing for longer is cut off or unused.
constexpr Duration kLongestGap = 1200ms;
constexpr int kIdleWindowsOfATrial = 2;  // one may be the gap between two turns
constexpr Duration kDisproofLasts = 5min;
// Then moves are let onto the uplink again, or nobody would learn that it has been mended.
constexpr Duration kNarrownessLasts = 30s;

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

void Crossings::add(bool crosses, double bytes, double seconds) {
  constexpr double kKept = 0.98;  // of the earlier moves' weight
  Sum& sum = crosses ? between_ : inside_;
  sum = {kKept * sum.moves + 1, kKept * sum.bytes + bytes, kKept * sum.seconds + seconds};
}

bool Crossings::are_slow() const {
  constexpr double kMovesToTell = 8;
  constexpr double kFarSlower = 3;
  return std::min(inside_.moves, between_.moves) >= kMovesToTell &&
         inside_.bytes / inside_.seconds >= kFarSlower * between_.bytes / between_.seconds;
}

// The leader hears of an outage late, so a window that ends just after it begins seems slow. A
// lower rate therefore counts only once more pages have crossed, with no such gap.
void NarrowUplink::leave_out_outage(Time now) {
  if (now - flowed_at_ <= kLongestGap) return;
  window_ = {};
  rate_ = std::exchange(rate_before_, std::nullopt).value_or(rate_);
}

void NarrowUplink::add(const Sample& sample) {
  leave_out_outage(sample.at);
  if (sample.bytes > 0) {
    flowed_at_ = sample.at;
    rate_before_.reset();
  }
  if (std::exchange(window_.sampled_at, sample.at) != sample.at) {
    window_.length += sample.elapsed;
    window_.source = nullptr;
    window_.is_shared = false;
  }
  window_.bytes += sample.bytes;
  if (sample.yields) {
    window_.yielded_for += sample.elapsed;
    return;
  }
  window_.bytes_alone +=
      sample.awaits_split ? sample.bytes : sample.rate_alone * to_seconds(sample.elapsed);
  window_.least_share = std::max(window_.least_share, sample.least_share);
  if (window_.source == nullptr) {
    window_.source = sample.source;
    window_.destination = sample.destination;
  }
  if (sample.source != window_.source && sample.destination != window_.destination &&
      !std::exchange(window_.is_shared, true)) {
    window_.shared_for += sample.elapsed;
  }
}

void NarrowUplink::end_window(Time now) {
  leave_out_outage(now);
  const Window window = std::exchange(window_, {});
  const double carried =
      window.length >= kShortestWindow ? window.bytes / to_seconds(window.length) : 0;
  const bool falls_short =
      carried > 0 && crowds_out(window.bytes_alone / window.bytes, window.least_share);
  // The rate is never lowered while moves yield, or slow hosts would confirm ever fewer turns.
  if (rate_ > 0 && window.yielded_for > window.length / 2) {
    confirmed_at_ = now;
    const bool is_idle = falls_short && carried < kLeastShareKept * rate_;
    idle_windows_ = is_idle ? idle_windows_ + 1 : 0;
    // It may only have narrowed further, so it is measured once more before the guess is dropped.
    if (idle_windows_ == kIdleWindowsOfATrial) rate_ = 0;
    if (idle_windows_ == 2 * kIdleWindowsOfATrial) {
      idle_windows_ = 0;
      disproved_until_ = now + kDisproofLasts;
    }
  } else if (falls_short && window.shared_for > window.length / 2) {
    rate_before_ = std::exchange(rate_, carried);
    confirmed_at_ = now;
  }
  const bool holds =
      rate_ > 0 && now >= disproved_until_ && now - confirmed_at_ <= kNarrownessLasts;
  rate_ = holds ? std::max(rate_, carried) : 0;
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
  if (job != job_ || now - last_at_ > kRejectionsAreForgottenAfter) {
    *this = Rejections();
    job_ = job;
    first_at_ = now;
  }
  ++count_;
  last_at_ = now;
  last_reason_ = std::move(reason);
  if (std::ranges::count(by_, &destination) == 0) by_.push_back(&destination);
}

std::vector<const Host*> Rejections::lasting(Time now) const {
  const bool have_lasted = count_ >= kRejectionsThatLast && span() >= kTimeThatRejectionsLast;
  if (!have_lasted || now - last_at_ > kRejectionsAreForgottenAfter) return {};
  return by_;
}

}  // namespace ferry::fleet
