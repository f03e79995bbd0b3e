#include "core/forecast/move.h"

#include <algorithm>

#include "core/migration/side.h"

namespace ferry::forecast {
namespace {

// TCP rides out a shorter cut. After a longer one the destination has to connect again.
constexpr Duration kSilenceLimit = migration::Settings().silence_limit;
constexpr Duration kResumeTime = 100ms;
// After a pre-copy, the destination must first learn which of its copies are stale.
constexpr Duration kLastSyncTime = 15ms;
// In a whole handover, a source tries a silent path for this long before it lets its guest run on.
constexpr Duration kTimeToTryPath = 500ms;

}  // namespace

Move::Move(double bytes, api::Mode mode, Duration whole_handover, const Figures& figures, Time now,
           double disk_bytes)
    : figures_(figures),
      bytes_(bytes),
      disk_bytes_(disk_bytes),
      mode_(mode),
      whole_handover_(whole_handover),
      prepared_at_(now + figures.prepare_time(bytes)),
      flows_at_(now) {}

double Move::bytes_left(Time now) const {
  const double flowed = bytes_per_s_ * to_seconds(std::max(now, flows_at_) - flows_at_);
  return std::max(bytes_left_ - flowed, 0.0);
}

double Move::bytes_arrived(Time now) const {
  if (phase_ <= Phase::kDisks) return 0;
  return phase_ == Phase::kLaterPasses ? bytes_ : bytes_ - bytes_left(now);
}

std::optional<Time> Move::paused_at(Time now) const {
  return pauses_at_ <= now && now < flows_at_ ? std::optional(pauses_at_) : std::nullopt;
}

void Move::set_speed(double bytes_per_s, Time now) {
  bytes_left_ = bytes_left(now);
  flows_at_ = std::max(flows_at_, now);
  bytes_per_s_ = bytes_per_s;
}

void Move::cut(Time now, Duration length) {
  if (now >= flows_at_) pauses_at_ = Time::max();
  set_speed(bytes_per_s_, now);
  const bool pauses = length >= kSilenceLimit;
  if (pauses && pauses_at_ == Time::max() && has_begun()) {
    pauses_at_ = now + kSilenceLimit;
    ++account_.pauses;
  }
  const Time heals_at = std::max(flows_at_, now + length + (pauses ? kResumeTime : 0s));
  const Duration added = heals_at - flows_at_;
  if (phase_ >= Phase::kResidue) cut_since_stop_ += added;
  if (phase_ == Phase::kResidue) stalled_by_cuts_ += std::min(added, kTimeToTryPath);
  // A running guest soon touches a missing page, so it is blocked for the whole of a cut.
  if (is_split() && figures_.blocked_share(mode_) > 0) stalled_by_cuts_ += added;
  flows_at_ = heals_at;
}

Time Move::phase_ends_at() const {
  if (!has_begun()) return released_ ? std::max(prepared_at_, flows_at_) : Time::max();
  if (ended() || bytes_per_s_ == 0) return Time::max();
  return flows_at_ + from_seconds(bytes_left_ / bytes_per_s_);
}

Time Move::advance(Time now) {
  while (now >= phase_ends_at()) begin_next_phase(now);
  if (now >= flows_at_) return phase_ends_at();
  return now < pauses_at_ ? std::min(pauses_at_, flows_at_) : flows_at_;
}

void Move::begin(Phase phase, double share, Time now) {
  phase_ = phase;
  phase_began_at_ = flows_at_ = now;
  if (phase == Phase::kPostcopy && mode_ == api::hybrid) flows_at_ += kLastSyncTime;
  pauses_at_ = Time::max();
  bytes_left_ = share * bytes_;
  account_.bytes += bytes_left_;
}

void Move::begin_next_phase(Time now) {
  const Duration took = now - phase_began_at_;
  if (phase_ == Phase::kPreparing && disk_bytes_ > 0) {
    return begin(Phase::kDisks, disk_bytes_ / bytes_, now);
  }
  if (phase_ <= Phase::kDisks && mode_ == api::hybrid) return begin(Phase::kFirstPass, 1, now);
  if (phase_ == Phase::kFirstPass) {
    const auto [recopied, left] = figures_.later_passes(bytes_, took);
    left_to_handover_ = left;
    return begin(Phase::kLaterPasses, recopied, now);
  }
  if (phase_ < Phase::kResidue) {
    account_.was_whole = mode_ == api::hybrid && Figures::goes_whole(left_to_handover_ * bytes_,
                                                                     bytes_per_s_, whole_handover_);
    return begin(account_.was_whole ? Phase::kResidue : Phase::kPostcopy, left_to_handover_, now);
  }

  const double blackout_s = Figures::blackout_s(bytes_, mode_);
  const double blocked_share = account_.was_whole ? 1 : figures_.blocked_share(mode_);
  account_.split_s = account_.was_whole ? 0 : blackout_s + to_seconds(took);
  account_.calm_stall_s = blackout_s + to_seconds(took - cut_since_stop_) * blocked_share;
  account_.stall_s = account_.calm_stall_s + to_seconds(stalled_by_cuts_);
  begin(Phase::kEnded, 0, now);
}

}  // namespace ferry::forecast
