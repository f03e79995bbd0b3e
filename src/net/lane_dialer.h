#pragma once

#include "net/lane.h"

namespace ferry::net {

struct DialRequest {
  std::string address;
  Identity peer;
  // Asked now and then; once false, the attempt ends without an answer.
  std::function<bool()> still_wanted;
  // The lane is attached to the dialling reactor, and the handler must move or close it.
  std::function<void(Result<std::shared_ptr<Lane>>)> on_done;
};

// Connects and shakes hands, on `reactor`. TCP would resend a lost SYN only after a second, so
// until one is answered a fresh one goes out several times a second.
void dial_lane(Reactor& reactor, const Credentials& credentials, DialRequest request);

}  // namespace ferry::net
