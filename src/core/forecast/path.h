#pragma once

#include <deque>
#include <optional>

#include "base/units.h"
#include "core/migration/effects.h"

namespace ferry::forecast {

// The network between the two sides of one migration. Messages cross it one by one, but bulk
// transfer is modelled as a "sweep": a position that moves through the image at the speed that the
// links allow. An answer arrives once the sweep has passed its last page. A cut holds everything
// back, as TCP would.
class Path {
 public:
  explicit Path(uint64_t pages) : pages_(pages) {}

  void send(wire::Role from, migration::Send sent, Time now);
  // That side has fenced its channel: what it sent never arrives.
  void drop_from(wire::Role from, Time now);

  struct Arrival {
    wire::Role from;
    migration::Send sent;
  };
  std::optional<Arrival> receive(Time now);
  Time next_arrival() const;

  void cut(Time now, Time until);
  Time heals_at() const { return heals_at_; }

  // Whether it takes a share of the links. If so, it must be given a speed.
  bool is_flowing(Time now) const { return sweeping_ && now >= heals_at_; }
  bool carries_bulk() const { return !bulk_.empty(); }
  // `ramp` is the time that each sweep loses while the pacer finds that speed.
  void set_speed(double pages_per_s, Duration ramp, Time now);
  // The sweep's position, in pages from the start of the image.
  double swept_to(Time now) const;
  void begin_sweep(double page);

 private:
  struct Message {
    Time due;
    Arrival arrival;
  };
  struct Bulk {
    uint64_t last_page_end;
    migration::Send sent;
  };

  Time next_message() const;
  Time next_bulk() const;
  void note_position(Time now);

  const uint64_t pages_;
  std::deque<Message> messages_;
  std::deque<Bulk> bulk_;
  Time heals_at_;
  bool sweeping_ = false;
  double pages_per_s_ = 0;
  Duration ramp_{};
  bool after_precopy_ = false;
  double position_ = 0;
  Time position_at_;  // the sweep does not advance before this
};

}  // namespace ferry::forecast
