#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace ferry::host {

// The end of a job's window, as a source keeps it, so that it hands no guest over later even if its
// leader is away. It goes by the leader's date, since this host's may be wrong.
class HandoverWindow {
 public:
  // Both are Unix times. `not_after` is 0 if the window has no end.
  void set(double not_after, double leaders_date, Time now) {
    constexpr double kFarS = 1e8;
    const double left_s = not_after - leaders_date;
    const Time end =
        not_after > 0 && left_s < kFarS ? now + from_seconds(std::max(left_s, 0.0)) : Time::max();
    // Orders that were held up on their way must not put the same end off. A date set back may.
    const bool is_same = not_after > 0 && not_after == not_after_ && leaders_date >= leaders_date_;
    end_ = is_same ? std::min(end_, end) : end;
    not_after_ = not_after;
    leaders_date_ = leaders_date;
  }

  Time end() const { return end_; }
  bool has_closed(Time now) const { return now >= end_; }

  // As SourceRecord::handover_allowed holds it for the next agent of this boot: the second of the
  // steady clock in which it closes, or kEndless.
  uint32_t to_record() const {
    if (end_ == Time::max()) return kEndless;
    return std::max(static_cast<uint32_t>(to_seconds(end_.time_since_epoch())), kEndless + 1);
  }
  void from_record(uint32_t second) {
    end_ = second > kEndless ? Time(std::chrono::seconds(second)) : Time::max();
  }

 private:
  static constexpr uint32_t kEndless = 1;

  double leaders_date_ = 0;
  double not_after_ = 0;
  Time end_ = Time::max();
};

}  // namespace ferry::host
