#pragma once

#include <algorithm>
#include <compare>
#include <string>

#include "wire/lane.pb.h"

namespace ferry::transport {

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

// A padded message fills one of its connection's segments, so that it needs the largest packet that
// pages will. This fills a jumbo frame.
constexpr size_t kMostPaddingBytes = 9216;

// The answer depends on nothing but the question, so an agent can give it for any migration.
inline wire::LaneMessage pong_for(const wire::LaneMessage::Ping& ping) {
  wire::LaneMessage message;
  message.mutable_pong()->set_sent_at_ns(ping.sent_at_ns());
  message.mutable_pong()->mutable_padding()->resize(
      std::min<size_t>(ping.answer_padding(), kMostPaddingBytes));
  return message;
}

}  // namespace ferry::transport
