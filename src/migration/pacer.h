#pragma once

#include <cstdint>

#include "base/units.h"

namespace ferry::migration {

// How much bulk may be on its way. A fault waits behind whatever is queued in the network, so the
// window grows while the path shows no queue and shrinks as soon as it does. Migrations that share
// a link see the same queue, and so share it without knowing of each other, or its capacity.
class Pacer {
 public:
  // cap_mbit: the operator's limit, or 0.
  explicit Pacer(uint32_t cap_mbit) : cap_mbit_(cap_mbit) {}

  // The path is unknown again, and others may be resuming too: start small. The cap's debt stays.
  void restart();

  // The size of the next fetch, or 0 if it must wait for an answer or for ready_at().
  uint64_t allowance(Time now) const;
  Time ready_at() const { return ready_at_; }
  uint64_t in_flight() const { return in_flight_; }

  void on_asked(uint64_t pages, Time now);

  struct Answer {
    uint64_t asked_pages;
    uint64_t data_pages;
    Duration round_trip;
    Duration queue_delay;
  };
  void on_answered(const Answer& answer, Time now);

 private:
  static constexpr double kFirstWindowPages = 8;

  Duration time_at_cap(uint64_t pages) const;
  Duration tolerated_delay() const;

  const uint32_t cap_mbit_;
  double window_pages_ = kFirstWindowPages;  // below one fetch, it sets the gap between fetches
  bool probing_ = true;
  uint64_t in_flight_ = 0;
  Duration round_trip_ = 1ms;
  Time shrunk_at_;
  Time capped_until_;
  Time ready_at_;
};

}  // namespace ferry::migration
