#pragma once

#include <optional>

#include "core/forecast/figures.h"

namespace ferry::forecast {

// One migration, from its order to its end, as a fluid: its bytes flow at whatever speed it is
// given, and stand still during a cut. After any call that changes it, call advance().
class Move {
 public:
  struct Account {
    double bytes = 0;
    double split_s = 0;
    double stall_s = 0;
    double calm_stall_s = 0;  // the part that no cut caused
    uint32_t pauses = 0;
    bool was_whole = false;
  };

  // `whole_handover` is how long a stopped guest may wait for its last pages.
  // Local disks go first, and what is written to them meanwhile is left out.
  Move(double bytes, api::Mode mode, Duration whole_handover, const Figures& figures, Time now,
       double disk_bytes = 0);

  // The move is prepared from the start, but sends nothing until this is called.
  void release() { released_ = true; }
  void cut(Time now, Duration length);
  void set_speed(double bytes_per_s, Time now);

  // Does all that is due, and says when more will be.
  Time advance(Time now);

  // Whether it takes a share of the links. If so, it must be given a speed.
  bool is_flowing(Time now) const { return has_begun() && !ended() && now >= flows_at_; }
  bool has_begun() const { return phase_ > Phase::kPreparing; }
  bool is_split() const { return phase_ >= Phase::kPostcopy; }
  bool ended() const { return phase_ == Phase::kEnded; }
  // Since when it has been without a channel.
  std::optional<Time> paused_at(Time now) const;
  double bytes_arrived(Time now) const;
  const Account& account() const { return account_; }

 private:
  enum class Phase { kPreparing, kDisks, kFirstPass, kLaterPasses, kResidue, kPostcopy, kEnded };

  double bytes_left(Time now) const;
  Time phase_ends_at() const;
  void begin_next_phase(Time now);
  void begin(Phase phase, double share, Time now);

  const Figures& figures_;
  const double bytes_;
  const double disk_bytes_;
  const api::Mode mode_;
  const Duration whole_handover_;
  const Time prepared_at_;
  bool released_ = false;

  Phase phase_ = Phase::kPreparing;
  Time phase_began_at_;
  double left_to_handover_ = 1;  // as a share of the image
  double bytes_per_s_ = 0;
  double bytes_left_ = 0;  // of this phase, at `flows_at_`
  Time flows_at_;          // in the future while the path is cut
  Time pauses_at_ = Time::max();
  Duration cut_since_stop_{};
  Duration stalled_by_cuts_{};
  Account account_;
};

}  // namespace ferry::forecast
