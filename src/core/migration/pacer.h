#pragma once

#include <optional>
#include <variant>

#include "core/migration/budget.h"
#include "core/migration/loss_window.h"
#include "core/migration/rounds.h"

namespace ferry::migration {

// The congestion controller: how fast a source sends. A fault waits behind whatever is queued in
// the network, so the pacer keeps that queue short while the queue is Ferry's own. When other
// traffic fills it anyway, yielding would only keep the guest split for longer, so it competes.
//
//                      a queue              it outlasts our yielding
//     Startup, Steady ─────────▶ Drain ────────────────────────────▶ Compete
//             ▲                   │ ▲       1 to 4 times a second      │
//             │     it is gone    │ └──────────────────────────────────┤
//             └───────────────────┴────────────────────────────────────┘
//
// Steady holds a delay target that grows as a flow's rate falls, as in Swift (Kumar et al., SIGCOMM
// 2020). The change to a loss-based window is Copa's competitive mode (Arun and Balakrishnan, NSDI
// 2018), and going back to Drain is LEDBAT++'s periodic slowdown. Increases are coupled across a
// host's migrations, as in RFC 6356. docs/internals/congestion.md explains it all.
//
// The kernel's TCP runs underneath, and may send a lane's bytes more slowly than the pace.
// Rates are in bytes a second.
class Pacer {
 public:
  // `path` names the way to the destination, for the budget's knowledge of it.
  Pacer(Budget& budget, std::string path) : share_(budget, std::move(path)) {}

  // A channel is up: the first, or one after a pause, when the link may have become much slower.
  void start(Time now);
  void change_path(std::string path);
  void on_sample(uint32_t lane, const LaneSample& sample, Time now);

  uint32_t lanes(uint32_t lanes_up) const;
  uint64_t lane_rate(uint32_t lanes_up) const;
  // What the destination should keep asked for, so that a late thread doesn't idle the link.
  uint64_t window_pages() const;
  Budget::Share& share() { return share_; }
  // Packets are lost with no queue to explain it, so TCP should not slow down for them.
  bool is_lossy(Time now) const { return now < lossy_until_; }

 private:
  struct Startup {};
  struct Steady {
    double step;  // the share by which the rate grows in a round
  };
  struct Drain {
    Time began_at;
    Time cut_at;          // when the pace was first lowered
    Time yielding_since;  // since when our pace has been under what the link delivers
    Duration queue;       // as of the last round
    double delivered_bytes;
    double step_before;  // Steady's
    bool grew = false;   // the queue did, after the pace was lowered
    bool was_hiccup = false;
    bool vanished = false;       // at once, by far more than the lower pace explains
    bool lasted = false;         // for more than one round
    uint32_t futile_rounds = 0;  // in a row, in which yielding did not shrink the queue
  };
  struct Compete {
    Time since;
    Time drain_at;
    double delivered_before;
    double delivered_bytes = 0;
  };
  using State = std::variant<Startup, Steady, Drain, Compete>;

  void follow_ration(uint64_t ration);
  void hold_floor(const Round& round);
  void end_round(const Round& round, Time now);
  State next(Startup, const Round& round, Time now);
  State next(Steady steady, const Round& round, Time now);
  State next(Drain drain, const Round& round, Time now);
  State next(Compete compete, const Round& round, Time now);
  State meet_queue(const Round& round, Time now);
  Drain begin_drain(const Round& round, Time now);
  Steady end_drain(const Drain& drain, double link, Time now);
  Compete begin_competing(const Round& round, Time now);

  void follow_window(const Round& round);
  void suspect(Duration more, Time now);
  bool is_contested(Time now) const;
  void grow(double step, const Round& round);
  void judge_losses(const Round& round, Time now);
  void judge_priorities(const Round& round, const Compete& compete, Time now);
  bool is_short_path() const;
  bool has_roomy_window() const;
  bool has_priorities() const;
  Duration patience(Time now) const;
  Duration target() const;
  Duration jitter() const;
  Duration queue(const Round& round) const;
  bool has_queue(const Round& round) const;
  bool may_be_others(const Round& round) const;

  Budget::Share share_;
  Budget::Share::Crowd crowd_{1, 1, 1};
  Budget::Knowledge path_;
  Rounds rounds_;
  State state_;

  double rate_ = 0;          // our estimate of this migration's share of the path
  double pace_ = 0;          // what is sent: that, or less while a queue drains
  double floor_ = 0;         // no queue lowers the pace below this
  double delivered_ = 0;     // smoothed over a few rounds
  double capacity_ = 0;      // the most that was delivered lately
  Time capacity_met_at_;     // when a queue last confirmed it
  Time empty_at_;            // when the queue last was, as far as can be told
  double drains_per_s_ = 0;  // over about the last second
  Duration round_trip_{};
  Duration slack_{};  // how late the threads may be
  uint32_t lanes_ = 1;

  double loss_ = 0;  // the share of bytes sent again, smoothed
  Time lossy_until_;
  int priority_votes_ = 0;
  std::optional<LossWindow> window_;  // kept from the first Compete until all suspicion has faded
};

}  // namespace ferry::migration
