#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace ferry::migration {

// The limit on a guest's writes to its local disks, if its owner allows one. The guest holds it
// only as a short lease, and this renews that only while blocks leave. So a cut, a crash or the end
// of the move gives the guest its speed back, with no further word.
class WriteLimit {
 public:
  // After a round of that size which has gained nothing. False if the limit can go no lower.
  bool tighten(uint64_t round_bytes, Duration took);
  void on_progress(Time now) { progressed_at_ = now; }

  // True if the lease is to be renewed now. on_answer() must follow.
  bool poll(bool is_wanted, Time now);
  void on_answer(bool is_set);
  Time deadline() const { return due_at_; }

  uint64_t bytes_per_s() const { return bytes_per_s_; }  // 0 until it is first tightened
  Duration slowed_for() const { return slowed_for_; }

 private:
  uint64_t bytes_per_s_ = 0;
  Time progressed_at_;
  Time due_at_ = Time::max();
  std::optional<Time> asked_at_;  // until the answer
  Time renewed_at_;
  Time lapses_at_;
  Duration slowed_for_{};
};

}  // namespace ferry::migration
