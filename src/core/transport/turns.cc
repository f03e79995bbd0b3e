#include "core/transport/turns.h"

#include <algorithm>
#include <utility>

namespace ferry::transport {
namespace {

// A move that waits still gets a fifth of an equal share, and a page well within promise 4's 10 s.
constexpr Duration kCycle = 3s;
constexpr Duration kOpening = kCycle / 5;
constexpr Duration kMeasuringTime = kOpening / 3;
constexpr double kLeastShareOfOpening = 0.7;
// The next in line asks often, since the link is idle from the end of a turn until it does.
constexpr Duration kWaitIfNext = 20ms;

}  // namespace

Turns::Place::Place(Turns& turns) : turns_(turns) {
  const MutexLock lock(turns_.mutex_);
  turns_.places_.push_back(this);
}

Turns::Place::~Place() {
  const MutexLock lock(turns_.mutex_);
  std::erase(turns_.places_, this);
}

std::optional<Time> Turns::Place::ask(uint64_t pages_left, Time now) {
  const uint64_t rank = rank_ = 1 + pages_left;
  const Duration in_cycle = turns_.into_cycle(now);
  const MutexLock lock(turns_.mutex_);
  turns_.measure(in_cycle < kOpening, now);

  size_t ahead = 0;
  bool is_older = true;
  for (const Place* other : turns_.places_) {
    is_older = is_older && other != this;
    ahead += other->rank_ < rank + (is_older ? 1 : 0);
  }
  if (in_cycle < kOpening || ahead < turns_.count_) return std::nullopt;
  return now + std::min(ahead == turns_.count_ ? kWaitIfNext : kMeasuringTime, kCycle - in_cycle);
}

std::optional<Time> Turns::Place::yield(Time now) {
  stand_aside();
  const Duration in_cycle = turns_.into_cycle(now);
  if (in_cycle < kOpening) return std::nullopt;
  return now + std::min(kMeasuringTime, kCycle - in_cycle);
}

Duration Turns::into_cycle(Time now) const {
  return (now.time_since_epoch() + wall_clock_offset_) % kCycle;
}

void Turns::measure(bool is_opening, Time now) {
  const bool was_opening = std::exchange(was_opening_, is_opening);
  const Duration elapsed = now - measured_at_;
  if (is_opening == was_opening && elapsed < (is_opening ? kCycle : kMeasuringTime)) return;
  measured_at_ = now;
  const double bytes_per_s =
      static_cast<double>(sent_bytes_.exchange(0)) / to_seconds(std::max<Duration>(elapsed, 1ms));
  if (was_opening) {
    opening_bytes_per_s_ = bytes_per_s;
    count_ = std::max<size_t>(count_ / 2, 1);
  } else if (!is_opening && elapsed < kCycle &&
             bytes_per_s <= kLeastShareOfOpening * opening_bytes_per_s_) {
    count_ = std::min(2 * count_, places_.size());
  }
}

}  // namespace ferry::transport
