#pragma once

#include <array>
#include <optional>

#include "base/units.h"
#include "core/migration/effects.h"

namespace ferry::migration {

// What a lane's TCP has learned since the last sample.
struct LaneSample {
  uint64_t delivered_bytes = 0;
  uint64_t lost_bytes = 0;
  uint32_t round_trips = 0;             // that were timed,
  Duration quickest = Duration::max();  // and the quickest of them
  Duration average{};
  Duration quickest_ever{};
};

// The samples of all of a migration's lanes, over a time long enough to act on.
struct Round {
  Duration length{};
  uint64_t delivered_bytes = 0;
  uint64_t lost_bytes = 0;
  uint32_t round_trips = 0;
  Duration quickest = Duration::max();
  Duration average = Duration::max();  // at its lowest
  Duration quickest_ever = Duration::max();
  std::optional<Duration> urgent_average;
  // A slow lane is not timed, and reports TCP's average as its quickest round trip. That average
  // stays high long after a queue has gone. This is set if it is still falling after a round in
  // which any real queue would have drained.
  bool is_fading = false;

  double delivered() const { return static_cast<double>(delivered_bytes) / to_seconds(length); }
};

class Rounds {
 public:
  static constexpr Duration kShortest = 2ms;

  // Gives the round, if this sample ends one. The urgent lane's round trips include the time that
  // its thread takes to wake, so they are kept apart.
  std::optional<Round> add(uint32_t lane, const LaneSample& sample, Time now);

 private:
  Round round_;
  std::optional<Time> began_at_;
  Time last_began_at_;
  Duration last_quickest_{};
  std::array<Time, kMaxLanes> sampled_at_{};
};

}  // namespace ferry::migration
