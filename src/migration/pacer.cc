#include "migration/pacer.h"

#include <algorithm>
#include <utility>

namespace ferry::migration {
namespace {

constexpr double kLeastRate = 100e3;
constexpr double kMostRate = 16e9;
constexpr double kRateOfOneLane = 550e6;  // what one thread at each end keeps up with
constexpr double kFirstRateOfACrowd = 50e6;
constexpr double kLeastRateOnRestart = 800e3;
constexpr Duration kMostSlack = 24ms;

constexpr Duration kShortestRound = 2ms;
constexpr uint32_t kRoundTripsInRound = 2;
constexpr double kWeightOfARound = 0.25;

constexpr Duration kLeastToleratedQueue = 80us;
constexpr Duration kMostAllowance = 2ms;
constexpr double kToleratedPaths = 1.5;
constexpr double kToleratedBytes = 12 * kKiB;
constexpr double kRateOfASlowFlow = 50e6;
constexpr double kRateInACrowd = 10e6;
constexpr Duration kLongPath = 500us;
constexpr uint64_t kRoundsToKnowPath = 20;
// A busy host answers late, which looks like a queue of up to this much more.
constexpr Duration kNoise = 400us;

constexpr double kHeadroom = 0.01;
constexpr Duration kTimeToDrain = 6ms;
constexpr double kHiccup = 0.8;  // of the usual delivery
constexpr double kDeepestDip = 0.4;
constexpr uint32_t kMostFutileRounds = 8;
constexpr Duration kLongestYield = 1s;
constexpr double kDeepestYield = 1.0 / 16;
constexpr Duration kRetestInterval = 2s;

constexpr double kNearBrink = 0.95;
constexpr double kFarFromBrink = 0.75;
constexpr double kBrinkKept = 0.9;
constexpr Duration kLeastTrust = 500ms;
constexpr Duration kMostTrust = 2s;

// Growth is slow just after a queue, when the link's rate is near, and quickens if none comes.
constexpr double kLeastGrowth = 0.001;
constexpr double kRecoveryGrowth = 0.05;
constexpr double kGrowthOfGrowth = 1.12;
constexpr double kGrowthKept = 1.0 / 8;
constexpr double kEqualGainPerSecond = 100e6;
constexpr double kIdleGrowthPerSecond = 0.5;
constexpr Duration kQueueOfAStep = 2ms;
constexpr double kMostAhead = 1.4;  // of what has been delivered

uint32_t lanes_for(double rate) { return static_cast<uint32_t>(rate / kRateOfOneLane) + 1; }

}  // namespace

// They share the host's link, and where one host has many its neighbours on the uplink will too.
// If all of them began fast, the flood would drown the handshakes of the last.
void Pacer::expect_company(size_t others) {
  if (others == 0) return;
  share_ = std::max(kFirstRateOfACrowd / static_cast<double>(others * others), kLeastRate);
}

void Pacer::restart() {
  const double share =
      usual_ == 0 ? share_ : std::max(std::min(share_, usual_) / 2, kLeastRateOnRestart);
  *this = Pacer();
  share_ = share;
}

void Pacer::on_answer(uint32_t lane, const Path& path, Time now) {
  empty_path_ = path.quickest_ever;
  if (!round_) {
    round_ = Round{now};
    last_round_began_at_ = now;
  }
  // A lane that has been idle has only old news.
  if (std::exchange(answered_at_.at(lane), now) < last_round_began_at_) return;
  round_->delivered_bytes += path.delivered_bytes;
  round_->round_trips += path.round_trips;
  round_->quickest = std::min(round_->quickest, path.quickest);
  round_->average = std::min(round_->average, path.average);
  round_->lost_packets |= path.lost_packets;

  // Answers of zeros say nothing of the link.
  if (round_->round_trips < kRoundTripsInRound || round_->delivered_bytes < 2 * kPageBytes) return;
  if (now - round_->began_at < std::max(kShortestRound, round_->quickest)) return;
  last_round_began_at_ = round_->began_at;
  end_round(*std::exchange(round_, Round{now}), now);
}

void Pacer::end_round(const Round& round, Time now) {
  const Duration elapsed = now - round.began_at;
  const double delivered = static_cast<double>(round.delivered_bytes) / to_seconds(elapsed);
  ++rounds_;
  proven_ = std::max(usual_, delivered);
  usual_ = usual_ == 0 ? delivered : usual_ + (delivered - usual_) * kWeightOfARound;
  if (foreign_) {
    const Duration most = now < foreign_->retest_at ? foreign_->length : 0ns;
    foreign_->length = std::clamp(round.quickest - empty_path_, 0ns, most);
  }

  // A latecomer has never seen the path empty, and takes a full queue for its length. Loss tells.
  const Duration empty = round.lost_packets ? 0ns : path();
  const Duration tolerated = tolerated_queue();
  // After a stall, the average takes many rounds to fade.
  const bool is_fading = round.average > round.quickest + tolerated + kNoise;
  const Duration hint = (is_fading ? round.quickest : round.average) - empty;
  if (round.quickest - empty > tolerated + kNoise) {
    slow_down(round.quickest - empty, /*is_long=*/true, delivered, now);
  } else if (hint > tolerated && is_near_brink(now)) {
    slow_down(std::min(hint, tolerated + kNoise), /*is_long=*/false, delivered, now);
  } else {
    speed_up(elapsed, /*is_idle=*/hint < tolerated / 3);
  }
  share_ = std::clamp(share_, kLeastRate, kMostRate);
}

// A brink may have been only a hiccup, so it is tested again, ever more seldom.
void Pacer::note_brink(Time now) {
  brink_.rate = std::max(usual_, kBrinkKept * brink_.rate);
  if (now < brink_.trusted_until) return;
  brink_.trust = std::clamp(2 * brink_.trust, kLeastTrust, kMostTrust);
  brink_.trusted_until = now + brink_.trust;
}

bool Pacer::is_near_brink(Time now) const {
  return now < brink_.trusted_until && usual_ >= kNearBrink * brink_.rate;
}

// A long path jitters even when it is empty, and its faults are slow anyway. A slow flow can't help
// a queue of a few of its own pages; and by tolerating more than a fast one, it wins its share
// back.
Duration Pacer::tolerated_queue() const {
  const double most = to_seconds(kMostAllowance);
  // One of a crowd may at first take the crowd's queue for a long path.
  const bool is_long_path = rounds_ >= kRoundsToKnowPath && empty_path_ >= kLongPath;
  const double trust = is_long_path ? 1.0 : std::min(share_ / kRateInACrowd, 1.0);
  const double for_jitter = trust * std::min(kToleratedPaths * to_seconds(path()), most);
  const double own_bytes = std::max(kToleratedBytes, kRateOfASlowFlow * for_jitter);
  // Those that would all be at the same limit could never win anything from one another.
  const double for_slowness = std::min(own_bytes / share_, is_long_path ? 4 * most : most);
  return std::max(from_seconds(for_jitter + for_slowness), kLeastToleratedQueue);
}

void Pacer::speed_up(Duration elapsed, bool is_idle) {
  queue_.reset();
  dip_ = 0;
  if (foreign_ && foreign_->length == 0ns) foreign_.reset();

  // Every flow gains the same, which evens out their shares. A slow flow hears late, and is one of
  // many: if all of them overshoot by a step for a whole round, the queue must still be short. But
  // it has few rounds, so on an idle path its steps are not tiny.
  const double seconds = to_seconds(elapsed);
  const double equal_gain = std::min(kEqualGainPerSecond * seconds / share_, kRecoveryGrowth);
  const double least_step = seconds * (is_idle ? kIdleGrowthPerSecond : kIdleGrowthPerSecond / 8);
  const double most_step = to_seconds(kQueueOfAStep) / seconds;
  const double step = std::max(std::min(std::max(growth_, equal_gain), most_step), least_step);

  brink_.rate = std::max(brink_.rate, usual_);
  if (usual_ < kFarFromBrink * brink_.rate) growth_ = std::max(growth_, kRecoveryGrowth);
  // A rate that is not being used proves nothing about the link. What is short may be the window,
  // or threads.
  if (share_ * (1 + step) > kMostAhead * proven_) {
    share_ = std::max(share_, kMostAhead * proven_);
    slack_ = std::min(slack_ * 9 / 8, kMostSlack);
    lanes_ = std::max(lanes_, lanes_for(share_));
    return;
  }
  share_ *= 1 + step;
  growth_ = std::min(growth_ * kGrowthOfGrowth, kMostGrowth);
  // Changing the number of lanes upsets the rate for a moment, so it lags each way.
  lanes_ = std::max(lanes_, lanes_for(share_ / 1.15));
}

// Any queue is drained, but not every one is a lesson. One that came while deliveries fell may be a
// hiccup, and one that is shrinking has been heeded already.
void Pacer::slow_down(Duration queue, bool is_long, double delivered, Time now) {
  const bool is_draining = delivered > 1.1 * rate();  // though round trips don't show it yet
  dip_ = std::min(to_seconds(queue) / to_seconds(kTimeToDrain), kDeepestDip);
  if (!queue_) {
    queue_ = Queue{now, usual_, queue};
    if (is_long && delivered < kHiccup * proven_) return;
  } else if (queue < std::exchange(queue_->length, queue) * 7 / 8 || is_draining) {
    return;
  }
  lower_share(is_long);
  if (is_long) note_brink(now);
  stop_yielding_if_futile(now);
}

void Pacer::lower_share(bool is_long) {
  // What was delivered may be low only for want of data to send, so it can no more than halve it.
  const double link = (is_long ? 1.03 : 1.15) * proven_;
  share_ = std::clamp(link, share_ / 2, share_) * (1 - kHeadroom);
  growth_ = std::max(growth_ * kGrowthKept, kLeastGrowth);
  slack_ = kLeastSlack;
  lanes_ = std::min(lanes_, lanes_for(share_));
}

// Yielding to traffic that fills the queue anyway would only keep the guest split for longer. Other
// migrations would have yielded too, long before this one has given up nearly all.
void Pacer::stop_yielding_if_futile(Time now) {
  if (++queue_->futile_rounds < kMostFutileRounds) return;
  const bool has_yielded =
      now - queue_->since >= kLongestYield && usual_ <= kDeepestYield * queue_->usual_before;
  if (!foreign_ && !has_yielded) return;
  foreign_ = Foreign{path() - empty_path_ + queue_->length, now + kRetestInterval};
  growth_ = kMostGrowth;
  queue_.reset();
}

uint64_t Pacer::lane_rate(uint32_t lanes_up) const {
  return static_cast<uint64_t>(rate()) / lanes(lanes_up);
}

uint64_t Pacer::window_pages() const {
  // Until the rate is borne out, it is the window that keeps a crowd from flooding the link.
  const double rate = std::min(share_, 2 * proven_);
  return static_cast<uint64_t>(rate * to_seconds(slack_ + 4 * path())) / kPageBytes;
}

}  // namespace ferry::migration
