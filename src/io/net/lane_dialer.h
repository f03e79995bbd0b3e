#pragma once

#include "io/net/lane.h"
#include "wire/control.pb.h"

namespace ferry::net {

struct DialRequest {
  std::string address;
  bool small_segments = false;
  std::optional<wire::Forwarder> through;  // a third host, which is asked to connect to `address`
  bool only_asks = false;                  // see wire::LaneMessage::Forward
  Identity peer;
  // Asked now and then; once false, the attempt ends without an answer.
  std::function<bool()> still_wanted;
  // TCP has connected, and the TLS handshake begins. Through a third host, that happens twice.
  std::function<void(Duration round_trip)> on_connected = [](Duration) {};
  // The lane is attached to the dialling reactor, and the handler must move or close it.
  std::function<void(Result<std::shared_ptr<Lane>>)> on_done;
  bool is_urgent = true;  // it goes ahead of those that are not
  // One of the attempt's timers, which ring several times a second, was due then and rings now.
  std::function<void(Time due)> on_timer = [](Time) {};
  // While this holds, a slow handshake is not taken to be hung.
  std::function<bool()> is_overworked = [] { return false; };
};

// Connects and makes the TLS handshake, on `reactor`. TCP would resend a lost SYN only after a
// second, so a fresh one goes out several times a second until one is answered. Only a few of a
// reactor's dials make handshakes at once (dial_queue.h). An answer is taken for up to 4 s after
// its SYN, if need be by the next dial to that address.
void dial_lane(Reactor& reactor, const Credentials& credentials, DialRequest request);

}  // namespace ferry::net
