#pragma once

#include "io/net/lane.h"

namespace ferry::net {

struct DialRequest {
  std::string address;
  bool small_segments = false;
  Identity peer;
  // Asked now and then; once false, the attempt ends without an answer.
  std::function<bool()> still_wanted;
  // TCP has connected, and the TLS handshake begins.
  std::function<void()> on_connected = [] {};
  // The lane is attached to the dialling reactor, and the handler must move or close it.
  std::function<void(Result<std::shared_ptr<Lane>>)> on_done;
  bool is_urgent = true;  // it goes ahead of those that are not
};

// Connects and shakes hands, on `reactor`. TCP would resend a lost SYN only after a second, so
// until one is answered a fresh one goes out several times a second. Only a few of a
// reactor's dials shake hands at once, so that a crowd comes back at the pace of its network.
void dial_lane(Reactor& reactor, const Credentials& credentials, DialRequest request);

}  // namespace ferry::net
