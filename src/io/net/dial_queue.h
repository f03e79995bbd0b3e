#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <string>

#include "io/net/reactor.h"

namespace ferry::net {

// Keeps a host's dials from flooding a thin link. While too many handshakes are under way, the
// other dials send nothing; each handshake that ends lets the next one go. A SYN that nobody
// answers takes no turn, so a dead address delays no other. Used only on one reactor's thread.
class DialQueue {
 public:
  using Turn = uint64_t;  // never 0
  // Sends a SYN, or gives false if the dial no longer needs one.
  using Send = std::function<bool()>;
  enum class Kind {
    kUrgent,
    kDetour,  // through a third host, for a split guest
    kBulk,
    kInquiry,  // through a third host, for a guest that may still be whole on its source
  };

  // Runs `send` now, or when it is this dial's turn.
  void wait(Reactor& reactor, const std::string& address, Kind kind, Send send);
  Turn begin_handshake(Reactor& reactor);
  // Does nothing for a turn that has run out.
  void end_handshake(Reactor& reactor, Turn turn);

 private:
  struct Waiter {
    std::string address;
    Kind kind;
    Time since;
    Send send;
  };

  void admit(Reactor& reactor);

  std::list<Waiter> waiters_;
  std::set<Turn> handshakes_;
  std::map<std::string, Turn> last_turn_;  // by address, while any dial waits
  Turn turns_ = 0;
  bool resting_ = false;
};

}  // namespace ferry::net
