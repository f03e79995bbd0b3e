#pragma once

#include <algorithm>

#include "base/units.h"

namespace ferry::guest {

// Paces one vCPU's accesses. It catches up after a slightly late timer, but never after a stall.
class Tempo {
 public:
  // A faster vCPU makes several accesses each time it wakes, since waking costs more than an
  // access.
  static constexpr Duration kShortestSleep = 200us;
  static constexpr Duration kMostLateness = 2ms;

  // At a rate of 0 an access is always due.
  Tempo(double accesses_per_s, Time now)
      : interval_(accesses_per_s > 0 ? from_seconds(1 / accesses_per_s) : 0ns), due_(now) {}

  bool is_due(Time now) const { return due_ <= now; }
  Time wake_time(Time now) const { return std::max(due_, now + kShortestSleep); }

  void handle_access(Time now) { due_ = std::max(due_ + interval_, now - kMostLateness); }
  void handle_stall_end(Time now) { due_ = std::max(due_, now); }

 private:
  Duration interval_;
  Time due_;
};

}  // namespace ferry::guest
