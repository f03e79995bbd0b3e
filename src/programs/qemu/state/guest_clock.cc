#include "programs/qemu/state/guest_clock.h"

#include <algorithm>

namespace ferry::qemu {
namespace {

constexpr Duration kTolerance = 50ms;
constexpr Duration kNeverRead = 24h;
// For a stop that began before the VM was saved, and a lead that was measured too high.
constexpr Duration kSlackOfMove = 3s;

}  // namespace

GuestClock::GuestClock(Moment start)
    : start_(start), offset_(start.date - start.time.time_since_epoch()), doubt_(kNeverRead) {}

void GuestClock::on_stop(Time now) { lags_since_ = std::min(lags_since_.value_or(now), now); }

std::optional<Duration> GuestClock::on_reading(const Reading& reading) {
  const Duration doubt = (reading.answered - reading.asked) / 2;
  const Duration offset = reading.date - (reading.asked + doubt).time_since_epoch();
  const Duration lag = offset_ - offset;
  const Duration slack = kTolerance + doubt + (doubt_ == kNeverRead ? 0s : doubt_);
  if (lags_since_ && lag > slack && lag <= reading.answered - *lags_since_ + slack) {
    return reading.answered.time_since_epoch() + offset_;
  }
  const bool guest_has_set_it = std::chrono::abs(lag) > slack;
  if (lags_since_ && !guest_has_set_it && doubt > kTolerance) return std::nullopt;
  lags_since_.reset();
  // A close reading is not replaced by a like one, or the small losses of many moves would add up.
  if (guest_has_set_it || (doubt_ > kTolerance && doubt < doubt_)) {
    offset_ = offset;
    doubt_ = doubt;
  }
  return std::nullopt;
}

bool GuestClock::is_settled() const { return !lags_since_ && doubt_ <= kTolerance; }

CarriedClock GuestClock::pack(Moment now) const {
  CarriedClock carried;
  carried.set_saved_at(now.date.count());
  carried.set_offset((now.time.time_since_epoch() + offset_ - now.date).count());
  carried.set_doubt(doubt_.count());
  carried.set_may_lag((now.time - lags_since_.value_or(now.time)).count());
  return carried;
}

void GuestClock::unpack(const CarriedClock& carried, Duration offered_at, Moment now) {
  // A message seems to have taken its true time, and as much again as this host's clock is ahead of
  // the source's. So the VM is never put ahead, and loses the trip of the quickest. The offer is
  // slow and old, so it counts only if the agent has measured no lead.
  const Duration lead =
      std::min(lead_.value_or(start_.date - offered_at), now.date - Duration(carried.saved_at()));
  const Duration sources_date = now.date - lead;
  offset_ = sources_date + Duration(carried.offset()) - now.time.time_since_epoch();
  doubt_ = Duration(carried.doubt());
  const Time saved_at = now.time - (sources_date - Duration(carried.saved_at()));
  // This copy may have waited through a long pre-copy, during which the VM ran and lost nothing.
  lags_since_ = saved_at - Duration(carried.may_lag()) - kSlackOfMove;
}

}  // namespace ferry::qemu
