#pragma once

#include <cstdint>

#include "base/units.h"

namespace ferry::migration {

// How much bulk the destination keeps asked for: what the source's pacer advises, within the
// operator's cap.
class Window {
 public:
  // cap_mbit: 0 for none.
  explicit Window(uint32_t cap_mbit) : cap_mbit_(cap_mbit) {}

  // A new channel starts small. The cap's debt stays.
  void restart();

  // The size of the next fetch, or 0 if it must wait for an answer or for ready_at().
  uint64_t allowance(Time now) const;
  Time ready_at() const { return ready_at_; }
  uint64_t in_flight() const { return in_flight_; }
  uint32_t lanes() const { return lanes_; }

  void on_asked(uint64_t pages, Time now);
  void on_answered(uint64_t asked_pages, uint64_t data_pages);
  void on_advice(uint64_t window_pages, uint32_t lanes);

 private:
  static constexpr uint64_t kLeastPages = 8;

  Duration time_at_cap(uint64_t pages) const;

  const uint32_t cap_mbit_;
  uint64_t pages_ = kLeastPages;
  double data_share_ = 1;  // of the pages asked for lately
  uint32_t lanes_ = 1;
  uint64_t in_flight_ = 0;
  Time ready_at_;
};

}  // namespace ferry::migration
