#pragma once

#include <optional>

#include "base/units.h"
#include "core/transport/lane.h"

namespace ferry::transport {

// Pings the other side on the urgent lane when an answer is late. That does two jobs:
//
// - It is a tail loss probe (RFC 8985) that does not wait for the kernel's timer. If the last
//   packet of a fetch or of its answer was lost, the ping or the pong arrives out of order, and TCP
//   sends the lost one again at once.
// - It tells a source that is busy, and pongs, from a stream that is dead. How long a ping has gone
//   unanswered is all that the PathFinder acts on.
class Pinger {
 public:
  enum class Awaited {
    kNothing,
    kMessage,  // which may rightly take long, as a start does
    kBulk,
    kFault,
  };

  // The channel is gone. What is known of the round trip stays.
  void restart();
  // Has the next ping and its pong padded, to prove that the largest packets pass both ways.
  void demand_proof();
  void set_padding(size_t bytes) { padding_ = bytes; }
  size_t padding() const { return padding_; }
  void set_congested(bool congested) { congested_ = congested; }
  void set_starved(bool starved) { starved_ = starved; }
  bool proved() const { return !proof_wanted_ && !proof_asked_at_; }

  // Something other than a heartbeat or a pong has arrived, in whole or in part.
  void on_answer(uint32_t lane);
  void on_pong(const wire::LaneMessage::Pong& pong, Time now);
  // Gives the ping that is due, if one is. `unanswered` is whether the last one still is.
  std::optional<wire::LaneMessage::Ping> poll(Awaited awaited, bool unanswered, Time now);
  Time deadline() const;

  // The usual time from a ping to its pong.
  Duration round_trip() const { return round_trip_.value_or(0ns); }

 private:
  Time ping_at(const std::optional<Time>& since, Duration first_wait) const;
  Time size_doubted_at() const;

  std::optional<Duration> round_trip_;
  std::optional<Time> urgent_awaited_since_;
  std::optional<Time> any_awaited_since_;
  Time pinged_at_;
  Time padded_at_;
  size_t padding_ = kMostPaddingBytes;
  bool congested_ = false;
  bool starved_ = false;
  bool fault_awaits_turn_ = false;
  bool proof_wanted_ = false;
  std::optional<Time> proof_asked_at_;
};

// Padded, and asks for a padded pong.
wire::LaneMessage::Ping padded_ping(Time now, size_t padding = kMostPaddingBytes);

}  // namespace ferry::transport
