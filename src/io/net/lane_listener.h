#pragma once

#include <list>

#include "io/net/lane.h"
#include "io/net/tcp.h"

namespace ferry::net {

// Accepts lanes, and takes each through its TLS handshake and first frame. Until then a connection
// is pending. Pending connections are limited in number and in time, and when there are too many,
// the address that has the most loses its oldest.
class LaneListener {
 public:
  struct Handlers {
    // On the reactor. It must move, reattach or close the lane.
    std::function<void(const std::shared_ptr<Lane>&, const wire::Frame&)> on_first_frame;
    std::function<void(const std::string& reason)> on_refused;
    // If this holds when a connection's time is up, it gets as long again, once.
    std::function<bool()> is_overworked = [] { return false; };
  };

  LaneListener(Reactor& reactor, const Credentials& credentials, Handlers handlers)
      : reactor_(reactor), credentials_(credentials), handlers_(std::move(handlers)) {}

  // Once for each address.
  Result<> listen(EventLoop& accept_loop, const std::string& address);

 private:
  using Pending = std::list<std::shared_ptr<Lane>>;

  void admit(Fd socket);
  // False if the lane is no longer pending.
  bool remove(const std::string& ip, const Lane* lane);
  void expel(const std::string& ip, const std::shared_ptr<Lane>& lane, const std::string& reason);

  Reactor& reactor_;
  const Credentials& credentials_;
  const Handlers handlers_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::map<std::string, Pending> pending_;  // by address
  size_t pending_count_ = 0;
};

}  // namespace ferry::net
