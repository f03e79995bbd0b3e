#pragma once

#include <optional>

#include "core/transport/lane.h"

namespace ferry::transport {

// Beyond this round trip, the pacer's rounds would be too rare to steer by.
constexpr Duration kLongestRoundTrip = 50ms;

// What one migration's bulk lanes have in the network, and whether their round trip is long.
class Flight {
 public:
  // `least` is the least round trip ever seen on the path.
  void on_sample(const LaneSample& sample, Duration least, Time now);
  // Gives whether `least` shows that a path which seemed far is not.
  bool proves_near(Duration least);

  // About what TCP has delivered in its last round trip.
  double bytes() const { return bytes_; }
  bool is_far() const { return is_far_; }  // the path itself is long
  // The path is far, or a deep queue has stood for a second. A stall lengthens TCP's average only
  // for a moment, and a thin link loses packets, so neither counts.
  bool is_long() const { return is_far_ || is_behind_a_queue_; }
  bool has_overflowed() const { return has_overflowed_; }  // that deep queue

 private:
  double bytes_ = 0;
  Time sampled_at_;
  std::optional<Time> long_since_;  // with no loss
  bool is_far_ = false;
  bool is_behind_a_queue_ = false;
  bool has_overflowed_ = false;
};

}  // namespace ferry::transport
