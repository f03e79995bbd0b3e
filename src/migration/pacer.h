#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace ferry::migration {

// How fast the source sends bulk. A fault waits behind whatever is queued in the network, so the
// rate creeps up while the path shows no queue, and steps back under the link's as soon as it does.
// Migrations that share a link see the same queue, and so share it without knowing of each other or
// of its capacity. Rates are in bytes a second.
class Pacer {
 public:
  // What TCP knows of a bulk lane's path.
  struct Path {
    Duration round_trip{};
    Duration least_round_trip{};
    bool lost_packets = false;  // since the last look
  };

  // Before the first answer: this many other migrations are leaving the host.
  void expect_company(size_t others);
  // A fetch of this many non-zero pages is being answered on such a path.
  void on_answer(uint64_t pages, const Path& path, Time now);
  // A new channel. Others may be resuming too, so it starts slower than it left off.
  void restart();

  uint32_t lanes(uint32_t lanes_up) const { return std::min(lanes_, lanes_up); }
  uint64_t lane_rate(uint32_t lanes_up) const;
  // What the destination should keep asked for, so that a late thread doesn't idle the link.
  uint64_t window_pages() const;

 private:
  static constexpr double kFirstRate = 50e6;
  static constexpr double kFirstGrowth = 0.5;

  // The rate changes once a round.
  struct Round {
    Time began_at;
    uint64_t pages = 0;
    uint32_t answers = 0;
    Duration least_round_trip = Duration::max();
    bool lost_packets = false;
    bool had_long_gap = false;
  };

  void adjust(Duration queue, Duration elapsed);
  void speed_up(Duration elapsed, bool is_idle);
  void ease_off();
  void back_off(Duration queue, double overshoot);
  void doubt();

  double rate_ = kFirstRate;
  double achieved_ = 0;           // lately
  double best_ = 0;               // the most achieved, fading with each back-off
  double floor_ = 0;              // a short queue can't push the rate below this
  double rate_once_drained_ = 0;  // after a back-off
  double growth_ = kFirstGrowth;  // for each round without a queue
  bool probing_ = true;           // only a long queue stops the growth
  uint32_t doubts_ = 0;
  uint32_t lanes_ = 1;
  Duration last_queue_{};
  Duration least_round_trip_{};
  std::optional<Round> round_;
  Time answered_at_;
  bool was_late_ = false;
};

}  // namespace ferry::migration
