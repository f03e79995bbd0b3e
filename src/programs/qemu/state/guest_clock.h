#pragma once

#include <optional>

#include "base/units.h"
#include "programs/qemu/messages.pb.h"

namespace ferry::qemu {

// What a VM's clock should show. The clock is the guest's own, whatever it shows, but it loses the
// time for which the VM is stopped or blocked. So it is only ever put forward, to where it would
// have been, and by no more than it can have lost. Nothing here does I/O.
class GuestClock {
 public:
  // The host's two clocks, read together. Dates are Unix times.
  struct Moment {
    Time time;
    Duration date;
  };
  // The guest showed that date at some moment between the two times.
  struct Reading {
    Time asked;
    Time answered;
    Duration date;
  };

  // Until it has been read, the guest's clock is taken to agree with its host's.
  explicit GuestClock(Moment start);

  void on_stop(Time now);
  // For a VM that runs freely again. Returns the date that it should have shown at
  // `reading.answered`, if it is to be put forward.
  std::optional<Duration> on_reading(const Reading& reading);
  // False while it may lag, or has yet to be read closely.
  bool is_settled() const;

  CarriedClock pack(Moment now) const;
  // For a destination, before unpack(): its clock is at most this far ahead of the source's.
  void note_lead(Duration lead) { lead_ = lead; }
  // For a destination. `offered_at` is the source's date when it made the offer.
  void unpack(const CarriedClock& carried, Duration offered_at, Moment now);

 private:
  Moment start_;
  Duration offset_;  // of the guest's date from the monotonic clock, which nobody can set
  Duration doubt_;   // by how much that may be wrong
  std::optional<Duration> lead_;
  std::optional<Time> lags_since_;
};

}  // namespace ferry::qemu
