#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/units.h"
#include "migration/effects.h"

namespace ferry::migration {

// How fast the source sends bulk. A fault waits behind whatever is queued in the network, so the
// rate creeps up while the path shows no queue, and steps back under the link's as soon as it does.
// Migrations that share a link see the same queue, and so share it without knowing of each other or
// of its capacity. Rates are in bytes a second.
//
// There are two signs of a queue. The average round trip shows the least hint of one, but a busy
// host raises it too, so it may only trim the rate. A long queue, which delays even a round's
// quickest packet, is believed.
class Pacer {
 public:
  // What a bulk lane has learned of its path since its last answer.
  struct Path {
    uint64_t delivered_bytes = 0;
    uint32_t round_trips = 0;             // that were timed,
    Duration quickest = Duration::max();  // and the quickest of them
    Duration average{};
    Duration quickest_ever{};
    bool lost_packets = false;
  };

  // Before the first answer: this many other migrations are leaving the host.
  void expect_company(size_t others);
  void on_answer(uint32_t lane, const Path& path, Time now);
  // A new channel. Others may be resuming too, so it starts slower than it left off.
  void restart();

  uint32_t lanes(uint32_t lanes_up) const { return std::min(lanes_, lanes_up); }
  uint64_t lane_rate(uint32_t lanes_up) const;
  // What the destination should keep asked for, so that a late thread doesn't idle the link.
  uint64_t window_pages() const;

 private:
  static constexpr double kFirstRate = 100e6;
  static constexpr double kMostGrowth = 0.25;
  static constexpr Duration kLeastSlack = 3ms;

  // The rate changes once a round.
  struct Round {
    Time began_at;
    uint64_t delivered_bytes = 0;
    uint32_t round_trips = 0;
    Duration quickest = Duration::max();
    Duration average = Duration::max();  // at its lowest
    bool lost_packets = false;
  };
  // One that has been seen in every round since it came.
  struct Queue {
    Time since;
    double usual_before;
    Duration length;
    uint32_t futile_rounds = 0;  // in which it didn't shrink
  };
  // About the most that can be delivered before a long queue comes.
  struct Brink {
    double rate = 0;
    Duration trust{};
    Time trusted_until;
  };
  // A queue that other traffic keeps up whatever we do. It counts as part of the path.
  struct Foreign {
    Duration length;
    Time retest_at;
  };

  void end_round(const Round& round, Time now);
  void speed_up(Duration elapsed, bool is_idle);
  void slow_down(Duration queue, bool is_long, double delivered, Time now);
  void lower_share(bool is_long);
  void stop_yielding_if_futile(Time now);
  void note_brink(Time now);
  bool is_near_brink(Time now) const;
  Duration tolerated_queue() const;
  Duration path() const { return empty_path_ + (foreign_ ? foreign_->length : 0ns); }
  double rate() const { return share_ * (1 - dip_); }

  double share_ = kFirstRate;     // of the link: our best guess
  double dip_ = 0;                // how far below it we send, to drain a queue
  double growth_ = kMostGrowth;   // for each round without a queue
  double usual_ = 0;              // the rate delivered lately
  double proven_ = 0;             // that, or the last round's if it was higher
  Duration slack_ = kLeastSlack;  // how late the threads may be
  uint32_t lanes_ = 1;

  Duration empty_path_{};
  Brink brink_;
  std::optional<Queue> queue_;
  std::optional<Foreign> foreign_;

  std::optional<Round> round_;
  uint64_t rounds_ = 0;
  Time last_round_began_at_;
  std::array<Time, kMaxLanes> answered_at_{};
};

}  // namespace ferry::migration
