#pragma once

#include <compare>
#include <string>

#include "wire/lane.pb.h"

namespace ferry::migration {

// One way from the destination to the source. Of two paths that work, the one that compares lower
// is better.
struct Path {
  bool fallback = false;        // over the management network
  bool small_segments = false;  // for a link that silently drops large packets

  auto operator<=>(const Path&) const = default;
};

// Where a connection is dialled.
struct Endpoint {
  std::string address;
  bool small_segments = false;
};

// Enough to fill a jumbo frame, so that a padded message needs the largest packet of any path.
constexpr size_t kPaddingBytes = 9216;

// The answer depends on nothing but the question, so an agent can give it for any migration.
inline wire::LaneMessage pong_for(const wire::LaneMessage::Ping& ping) {
  wire::LaneMessage message;
  message.mutable_pong()->set_sent_at_ns(ping.sent_at_ns());
  if (ping.pad_answer()) message.mutable_pong()->mutable_padding()->resize(kPaddingBytes);
  return message;
}

}  // namespace ferry::migration
