#include "migration/pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ferry::migration {
namespace {

constexpr double kLeastRate = 100e3;
constexpr double kMostRate = 16e9;
constexpr double kRateOfOneLane = 550e6;  // what one thread at each end keeps up with

constexpr Duration kShortestRound = 2ms;
constexpr uint32_t kAnswersInRound = 2;
constexpr Duration kMemory = 16ms;
constexpr Duration kStall = 30ms;
constexpr Duration kSlack = 3ms;

// A slow flow can't help a queue of a few of its own pages; and by tolerating more than a fast
// one, it wins its share back.
constexpr double kToleratedBytes = 32 * kKiB;
constexpr Duration kLeastToleratedQueue = 80us;
constexpr Duration kMostToleratedQueue = 2ms;
// A long path jitters even when it is empty, and its faults are slow anyway. So a queue may be this
// many times what the path adds to a short one's round trip.
constexpr int kToleratedPaths = 4;
constexpr Duration kShortPath = 200us;
// A busy host answers late, which looks like a queue of up to this much more.
constexpr Duration kNoise = 600us;

constexpr double kHeadroom = 0.02;
constexpr double kFloorShare = 0.9;
constexpr Duration kTimeToDrain = 6ms;
constexpr double kDeepestDip = 0.3;

// Growth is slow just after a queue, when the link's rate is near, and quickens if none comes.
constexpr double kLeastGrowth = 0.001;
constexpr double kGrowthOfGrowth = 1.12;
constexpr double kMostSteadyGrowth = 0.25;
constexpr Duration kQueueOfAStep = 2ms;
constexpr double kIdleGrowthPerSecond = 0.5;
constexpr double kProbeGrowth = 0.05;
constexpr uint32_t kDoubtsBeforeProbe = 10;
constexpr double kFarBelowBest = 0.7;

uint32_t lanes_for(double rate) { return static_cast<uint32_t>(rate / kRateOfOneLane) + 1; }

}  // namespace

// They share the host's link, and where one host has many its neighbours on the uplink will too.
// If all of them began fast, the flood would drown the handshakes of the last.
void Pacer::expect_company(size_t others) {
  const auto crowd = static_cast<double>(std::max<size_t>(others, 1));
  rate_ = std::max(kFirstRate / (crowd * crowd), kLeastRate);
}

void Pacer::restart() {
  const double rate = best_ == 0 ? rate_ : std::max(std::min(rate_, best_) / 2, kFirstRate / 64);
  *this = Pacer();
  rate_ = rate;
}

void Pacer::on_answer(uint64_t pages, const Path& path, Time now) {
  least_round_trip_ = path.least_round_trip;
  // One long gap is a stall, which says nothing of the link's rate. More are a slow flow, even
  // with quick answers between them, since TCP sends small ones together.
  const bool is_late = now - std::exchange(answered_at_, now) > kStall;
  if (is_late && !std::exchange(was_late_, true)) round_.reset();
  if (round_) round_->had_long_gap |= is_late;
  if (!round_) round_ = Round{now};
  round_->pages += pages;
  // An answer of zeros says nothing of the link.
  round_->answers += pages > 0 ? 1 : 0;
  round_->least_round_trip = std::min(round_->least_round_trip, path.round_trip);
  round_->lost_packets |= path.lost_packets;

  const Duration elapsed = now - round_->began_at;
  if (elapsed < std::max(kShortestRound, path.round_trip) || round_->answers < kAnswersInRound) {
    return;
  }
  const double achieved = static_cast<double>(round_->pages * kPageBytes) / to_seconds(elapsed);
  const Duration memory = growth_ == kFirstGrowth ? kShortestRound * 3 / 2 : kMemory;
  if (achieved_ == 0) achieved_ = achieved;
  achieved_ += (achieved - achieved_) * std::min(to_seconds(elapsed) / to_seconds(memory), 1.0);
  // A latecomer has never seen the path empty, and takes a full queue for its length. Loss tells.
  const Duration empty_path = round_->lost_packets ? 0ns : path.least_round_trip;
  adjust(round_->least_round_trip - empty_path, elapsed);
  was_late_ = round_->had_long_gap;
  round_ = Round{now};
}

void Pacer::adjust(Duration queue, Duration elapsed) {
  const Duration jitter = kToleratedPaths * (least_round_trip_ - kShortPath);
  const Duration tolerated = std::clamp(std::max(from_seconds(kToleratedBytes / rate_), jitter),
                                        kLeastToleratedQueue, kMostToleratedQueue);
  const Duration rise = queue - std::exchange(last_queue_, queue);
  const bool is_long = queue > tolerated + kNoise;
  if (queue <= tolerated || (probing_ && !is_long)) {
    speed_up(elapsed, queue < tolerated / 3);
  } else if (rise > -queue / 8) {  // or else it is draining already
    is_long ? back_off(queue, std::max(to_seconds(rise) / to_seconds(elapsed), 0.0)) : ease_off();
  }
  rate_ = std::clamp(rate_, kLeastRate, kMostRate);
}

void Pacer::speed_up(Duration elapsed, bool is_idle) {
  rate_ = std::max(rate_, std::exchange(rate_once_drained_, 0));
  // A slow flow hears late, and is one of many: if all of them overshoot by a step for a whole
  // round, the queue must still be short. But it has few rounds, so on an idle path its steps are
  // not tiny.
  const double seconds = to_seconds(elapsed);
  const double least_step = seconds * (is_idle ? kIdleGrowthPerSecond : kIdleGrowthPerSecond / 8);
  const double step = std::max(least_step, std::min(growth_, to_seconds(kQueueOfAStep) / seconds));
  // A rate that is not being used proves nothing about the link.
  rate_ = std::max(rate_, std::min(rate_ * (1 + step), (1 + kFirstGrowth) * achieved_));
  if (growth_ < kMostSteadyGrowth) growth_ = std::min(growth_ * kGrowthOfGrowth, kMostSteadyGrowth);
  floor_ = std::max(floor_, kFloorShare * std::min(rate_, achieved_));
  best_ = std::max(best_, achieved_);
  // Changing the number of lanes upsets the rate for a moment, so it lags each way.
  lanes_ = std::max(lanes_, lanes_for(rate_ / 1.15));
  if (!probing_ && rate_ < kFarBelowBest * best_) doubt();
}

void Pacer::ease_off() {
  growth_ = kLeastGrowth;
  const double eased = std::min(rate_, 1.1 * achieved_) * (1 - kHeadroom);
  rate_ = std::min(rate_, std::max(eased, floor_));
  if (eased <= floor_) doubt();
}

// The queue rises by as much as we overshoot the link. But it may be only a hiccup, so the guess
// stays near what was lately achieved.
void Pacer::back_off(Duration queue, double overshoot) {
  // That too may be low only for want of data to send, so one round can no more than halve it.
  const double link =
      std::max(std::clamp(rate_ / (1 + overshoot), 0.95 * achieved_, 1.05 * achieved_), rate_ / 2);
  rate_once_drained_ = link * (1 - kHeadroom);
  const double dip = std::min(to_seconds(queue) / to_seconds(kTimeToDrain), kDeepestDip);
  rate_ = rate_once_drained_ * (1 - dip);
  floor_ = kFloorShare * link;
  best_ *= kFloorShare;
  growth_ = kLeastGrowth;
  probing_ = false;
  doubts_ = 0;
  lanes_ = lanes_for(link);
}

// What holds us back may be no queue at all. Speeding up will tell.
void Pacer::doubt() {
  if (++doubts_ < kDoubtsBeforeProbe) return;
  probing_ = true;
  growth_ = kProbeGrowth;
}

uint64_t Pacer::lane_rate(uint32_t lanes_up) const {
  return static_cast<uint64_t>(rate_) / lanes(lanes_up);
}

uint64_t Pacer::window_pages() const {
  // Until the rate is borne out, it is the window that keeps a crowd from flooding the link.
  const double rate = std::min(rate_, 2 * achieved_);
  return static_cast<uint64_t>(rate * to_seconds(kSlack + 2 * least_round_trip_)) / kPageBytes;
}

}  // namespace ferry::migration
