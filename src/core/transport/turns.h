#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/units.h"

namespace ferry::transport {

// Lets the pre-copies that leave one host take turns. If many share a narrow link equally, none
// gains on its guest, and all are then split for long. So split guests go first, then the moves
// nearest their end, and only as many as it takes to fill the link.
//
// Nobody knows where the narrowest link is, or how narrow. So every few seconds there is an
// opening, in which all moves send. It measures what the host can send, and keeps any move from
// starving. After it the number of turns is halved, and it doubles whenever the host sends much
// less than in the opening. All hosts open at once, by the wall clock. Otherwise one would take
// more than its share of an uplink during its opening, and expect that afterwards. Thread-safe.
class Turns {
 public:
  // One migration's place in the queue, for as long as it exists.
  class Place {
   public:
    explicit Place(Turns& turns);
    Place(const Place&) = delete;
    ~Place();

    // It has no channel, or has not begun, and so needs no turn.
    void stand_aside() { rank_ = kAside; }
    // A split guest never waits, but takes up a turn.
    void go_first() { rank_ = 0; }
    // Nothing if this pre-copy may send. Otherwise, when to ask again.
    std::optional<Time> ask(uint64_t pages_left, Time now);
    // Likewise, for one that gives way to other hosts' moves, and so sends only in the openings.
    std::optional<Time> yield(Time now);
    void on_sent(uint64_t bytes) { turns_.sent_bytes_ += bytes; }

   private:
    static constexpr uint64_t kAside = UINT64_MAX;

    Turns& turns_;
    std::atomic<uint64_t> rank_ = kAside;
  };

  // How far the wall clock is ahead of the times that it is given.
  explicit Turns(Duration wall_clock_offset = {}) : wall_clock_offset_(wall_clock_offset) {}

 private:
  Duration into_cycle(Time now) const;
  void measure(bool is_opening, Time now) FERRY_REQUIRES(mutex_);

  const Duration wall_clock_offset_;
  std::atomic<uint64_t> sent_bytes_ = 0;  // since measured_at_
  Mutex mutex_;
  std::vector<const Place*> places_ FERRY_GUARDED_BY(mutex_);  // the oldest first
  Time measured_at_ FERRY_GUARDED_BY(mutex_);
  bool was_opening_ FERRY_GUARDED_BY(mutex_) = false;
  double opening_bytes_per_s_ FERRY_GUARDED_BY(mutex_) = 0;
  size_t count_ FERRY_GUARDED_BY(mutex_) = 1;
};

}  // namespace ferry::transport
