#pragma once

#include <deque>
#include <memory>

#include "base/scheduler.h"
#include "wire/frame.h"

namespace ferry::sim {

constexpr Duration kOneWayDelay = 100us;

// One direction of one lane.
struct Stream {
  struct Queued {
    wire::Frame frame;
    uint64_t bytes_left;
  };

  std::function<void()> on_bytes;
  std::function<void(const wire::Frame&)> on_frame;
  std::deque<Queued> queue;
};

// One direction of an uplink, shared evenly by the streams that have something to send.
class Link {
 public:
  Link(Scheduler& scheduler, uint64_t mbit) : scheduler_(scheduler), mbit_(mbit) {}

  void send(const std::shared_ptr<Stream>& stream, wire::Frame frame);
  // What is sent during a cut never arrives, because its lane is fenced before TCP retransmits.
  void set_cut(bool cut) { cut_ = cut; }
  bool is_cut() const { return cut_; }

 private:
  void take_turn();

  Scheduler& scheduler_;
  const uint64_t mbit_;
  std::deque<std::weak_ptr<Stream>> turns_;
  bool busy_ = false;
  bool cut_ = false;
};

}  // namespace ferry::sim
