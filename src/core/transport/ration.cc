#include "core/transport/ration.h"

#include <algorithm>
#include <utility>

#include "core/transport/flight.h"

namespace ferry::transport {
namespace {

constexpr double kFirstRate = 512 * kKiB;
constexpr double kLeastRate = kPageBytes;
// The ration ends at kAmpleRate for each migration. A host that has lost nothing must reach as much
// as a crowd would, since it may just have been the first of one.
constexpr uint32_t kLeastCrowd = 4;  // migrations
constexpr Duration kLifetime = 4s;   // without a loss

constexpr Duration kShortestPeriod = 20ms;
constexpr double kLeastPeriodBytes = 4 * kPageBytes;
constexpr Duration kQueue = 1ms;
constexpr double kHeavyLoss = 0.2;
constexpr double kToleratedLoss = 0.1;
// A host that is short of CPU sends a packet again now and then, though nothing is congested.
constexpr double kStrayLoss = 0.01;  // of what is delivered
constexpr double kMostStrayBytes = 2 * kPageBytes;
constexpr double kBackOff = 0.8;
// Every host gains the same each second, which evens out their shares. After a while with no loss
// it grows by a share in each period, as in TCP's slow start, to find a link that has recovered.
constexpr double kGainPerSecond = 32 * kKiB;
constexpr double kSlowStart = 1.5;
constexpr double kMostAhead = 3;  // of what is delivered
// Losses are reported late, and those of one flood must not be answered twice.
constexpr Duration kBetweenCuts = 200ms;
constexpr Duration kOutage = 1s;          // of silence, which is longer than between heartbeats
constexpr Duration kTimeToTell = 1500ms;  // each lane's longest timeout, and a round trip
constexpr double kLeastSendingTime = 1e-3;

}  // namespace

void Ration::expect_crowd(Time now) {
  sampled_at_ = now;  // new lanes have lost nothing in the outage
  if (rate(now)) return;
  rationed_ = Rationed{kFirstRate, now + kLifetime};
  period_.reset();
  lost_at_.reset();
  setbacks_.clear();
  stray_bytes_ = 0;
}

std::optional<double> Ration::rate(Time now) const {
  return rationed_ && now < rationed_->until ? std::optional(rationed_->rate) : std::nullopt;
}

bool Ration::is_calm(Time now) const {
  return rationed_ && now > rationed_->until - kLifetime + kLongCalm;
}

void Ration::on_sample(const LaneSample& sample, uint32_t migrations, Time now) {
  if (!period_) period_ = Period{now};
  take_back(static_cast<double>(sample.found_bytes), now);
  // A crowd's losses are most likely its own, and hold up the others' resumes.
  const bool is_far = sample.least_round_trip > kLongestRoundTrip && migrations <= kLeastCrowd;
  const bool is_excused = follows_an_outage(now) && is_far && sample.lost_bytes > 0;
  if (is_excused && rate(now)) rationed_->until = now + kLifetime;
  const auto lost = static_cast<double>(is_excused ? 0 : sample.lost_bytes);
  if (is_far) period_->far_round_trip = sample.least_round_trip;
  period_->delivered_bytes += static_cast<double>(sample.delivered_bytes);
  period_->lost_bytes += lost;
  if (sample.round_trip > sample.least_round_trip + kQueue) period_->lost_in_a_queue += lost;
  // Until the first loss, every page that arrives raises the rate, so that a healthy link is
  // rationed for only a moment.
  const bool is_spotless = rate(now) && !lost_at_ && period_->lost_bytes == 0;
  const Duration length = now - period_->began_at;
  if (is_spotless ? length == 0ns : length < kShortestPeriod) return;
  const double bytes = period_->delivered_bytes + period_->lost_bytes;
  if (bytes < (is_spotless ? kPageBytes : kLeastPeriodBytes) && length < kLongCalm / 2) return;
  end_period(*std::exchange(period_, Period{now}), migrations, now);
}

// It doesn't matter which lane's losses they were, so the latest are undone first.
void Ration::take_back(double bytes, Time now) {
  const double unanswered = std::min(bytes, period_->lost_bytes);
  period_->lost_bytes -= unanswered;
  period_->lost_in_a_queue = std::min(period_->lost_in_a_queue, period_->lost_bytes);
  bytes -= unanswered;
  while (!setbacks_.empty() && setbacks_.front().at + kLifetime < now) setbacks_.pop_front();
  for (; !setbacks_.empty() && rate(now); setbacks_.pop_back()) {
    Setback& last = setbacks_.back();
    if (bytes < last.bytes) {
      last.bytes -= bytes;
      return;
    }
    bytes -= last.bytes;
    if (last.rationed) last.rationed->rate = std::max(last.rationed->rate, rationed_->rate);
    rationed_ = last.rationed;
    lost_at_ = last.lost_at;
  }
}

bool Ration::follows_an_outage(Time now) {
  const Time before = std::exchange(sampled_at_, now).value_or(now);
  if (now > before + kOutage) outage_told_at_ = now + kTimeToTell;
  return now < outage_told_at_;
}

// Stray losses would otherwise renew a ration for ever, and keep it from growing.
bool Ration::is_stray(const Period& period, Time now) {
  if (!is_needed(now)) return false;
  stray_bytes_ = std::min(stray_bytes_ + kStrayLoss * period.delivered_bytes, kMostStrayBytes);
  const bool fits = period.lost_in_a_queue <= stray_bytes_;
  stray_bytes_ = fits ? stray_bytes_ - period.lost_in_a_queue : 0;
  return fits;
}

// Light loss with no queue is not congestion, so it does not lower the rate.
void Ration::end_period(const Period& period, uint32_t migrations, Time now) {
  if (period.lost_bytes > 0) setbacks_.push_back({now, period.lost_bytes, rationed_, lost_at_});
  const double sent = period.delivered_bytes + period.lost_bytes;
  const double seconds = to_seconds(now - period.began_at);
  const double delivered = period.delivered_bytes / seconds;
  const bool is_heavy = period.lost_bytes > kHeavyLoss * sent;
  const bool was_heavy = is_heavy && heavy_since_;
  heavy_since_ = is_heavy ? heavy_since_.value_or(now) : std::optional<Time>();
  const double lost = is_stray(period, now) ? 0 : period.lost_in_a_queue;
  const bool overloaded = was_heavy || lost > kToleratedLoss * sent;
  if (overloaded || lost > 0) lost_at_ = now;
  if (!rate(now)) {
    // One overflow of a fast flow's own window is no overload, and is soon over.
    if (!was_heavy || now < *heavy_since_ + kBetweenCuts) return;
    rationed_ = Rationed{delivered, now + kLifetime};
  }
  if (lost_at_) rationed_->until = std::max(rationed_->until, *lost_at_ + kLifetime);
  if (overloaded) {
    if (now < cut_at_ + kBetweenCuts) return;
    cut_at_ = now;
    const double rate = std::clamp(delivered, rationed_->rate / 4, rationed_->rate) * kBackOff;
    rationed_ = Rationed{std::max(rate, kLeastRate), now + kLifetime};
  } else if (lost == 0) {
    double& rate = rationed_->rate;
    const bool is_calm = !lost_at_ || now > *lost_at_ + kLongCalm;
    const double wanted =
        std::max(rate + kGainPerSecond * seconds, is_calm ? rate * kSlowStart : 0);
    const double sending = seconds - to_seconds(period.far_round_trip);
    const double shown = period.far_round_trip > 0ns
                             ? period.delivered_bytes / std::max(sending, kLeastSendingTime)
                             : delivered;
    rate = std::clamp(kMostAhead * shown, rate, wanted);
  }
  if (!lost_at_) migrations = std::max(migrations, kLeastCrowd);
  if (rationed_->rate > kAmpleRate * migrations) rationed_.reset();
}

}  // namespace ferry::transport
