#include "core/transport/flight.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ferry::transport {
namespace {

constexpr Duration kStanding = 1s;

}  // namespace

void Flight::on_sample(const LaneSample& sample, Duration least, Time now) {
  const double round_trips = to_seconds(now - std::exchange(sampled_at_, now)) /
                             to_seconds(std::max<Duration>(sample.round_trip, 1us));
  bytes_ = bytes_ * std::exp(-round_trips) + static_cast<double>(sample.delivered_bytes);

  is_far_ = least > kLongestRoundTrip;
  const bool is_short = sample.round_trip <= kLongestRoundTrip;
  if (is_short || sample.lost_bytes > 0) {
    long_since_.reset();
  } else if (!long_since_) {
    long_since_ = now;
  }
  is_behind_a_queue_ =
      !is_short && (is_behind_a_queue_ || now >= long_since_.value_or(now) + kStanding);
  has_overflowed_ = is_behind_a_queue_ && (has_overflowed_ || sample.lost_bytes > 0);
}

bool Flight::proves_near(Duration least) {
  return least > 0ns && least <= kLongestRoundTrip && std::exchange(is_far_, false);
}

}  // namespace ferry::transport
