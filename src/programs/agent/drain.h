#pragma once

#include <deque>

#include "io/net/lane.h"

namespace ferry::agent {

// Keeps lanes that we are done with open until the peer closes them, for a minute at most, so that
// what a hung stream held is seen and counted when it comes. Thread-safe.
class Drain {
 public:
  // On the lane's reactor.
  void take(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane,
            std::function<void(Epoch)> on_frame);

 private:
  struct Entry {
    net::Reactor* reactor;
    std::weak_ptr<net::Lane> lane;
  };

  std::mutex mutex_;
  std::deque<Entry> entries_;
};

}  // namespace ferry::agent
