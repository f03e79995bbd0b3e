#pragma once

#include <algorithm>
#include <cstdint>
#include <random>

#include "base/units.h"

namespace ferry::migration {

// How much bulk the destination keeps asked for: what the source's pacer advises, within the
// operator's cap. On an overloaded path the pacer also sets a ration, which covers faults too.
class Window {
 public:
  // cap_mbit: 0 for none.
  explicit Window(uint32_t cap_mbit, uint32_t seed = 1)
      : operators_cap_mbit_(cap_mbit), cap_mbit_(cap_mbit), jitter_(seed) {}

  // A second cap, of which the lower holds; 0 for none.
  void limit(uint32_t mbit, Time now);

  void set_cap(uint32_t mbit, Time now);

  // A new channel starts with the smallest window. Time still owed under the operator's cap is
  // kept.
  void restart();

  // The size of the next fetch, or 0 if it must wait for an answer or for ready_at().
  uint64_t allowance(Time now) const;
  Time ready_at() const { return std::max(ready_at_, ration_free_at_); }
  // When a fault may next be asked for. Bulk gets only what faults leave of a ration.
  Time urgent_ready_at() const;
  uint64_t in_flight() const { return in_flight_; }
  uint32_t lanes() const { return lanes_; }

  void on_asked(uint64_t pages, Time now);
  void on_answered(uint64_t asked_pages, uint64_t data_pages);
  void on_asked_urgently(uint64_t pages, Time now) { charge_ration(pages, now); }
  // 0 for none.
  void on_ration(uint64_t bytes_per_s, Time now);
  void on_advice(uint64_t window_pages, uint32_t lanes);

 private:
  static constexpr uint64_t kLeastPages = 8;

  Duration time_at_cap(uint64_t pages) const;
  Duration time_at_ration(uint64_t pages) const;
  uint64_t slice_pages() const;
  void charge_ration(uint64_t pages, Time now);

  uint32_t operators_cap_mbit_;
  uint32_t limit_mbit_ = 0;
  uint32_t cap_mbit_;
  std::minstd_rand jitter_;
  uint64_t pages_ = kLeastPages;
  double data_share_ = 1;  // of the pages asked for lately
  uint32_t lanes_ = 1;
  uint64_t in_flight_ = 0;
  Time ready_at_;
  uint64_t ration_bytes_per_s_ = 0;
  Time ration_free_at_;  // when all that was asked for will have been paid for
};

}  // namespace ferry::migration
