#pragma once

#include <deque>

#include "base/mutex.h"
#include "io/net/lane.h"

namespace ferry::agent {

// Keeps lanes that are out of service open until the peer closes them, for a minute at most. A hung
// stream may still deliver frames of an old epoch, and this lets the agent count them as rejected.
// Thread-safe.
class RetiredLanes {
 public:
  // Call it on the lane's thread. `on_frame` is given the epoch of each frame that still arrives.
  void take(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane,
            std::function<void(Epoch)> on_frame);
  // For either end of an overloaded path. TCP would go on resending these lanes' last pages, which
  // the peer only rejects, and after a switch's reboot those of a crowd can fill the link by
  // themselves.
  void reset_all();

 private:
  struct Entry {
    net::Reactor* reactor;
    std::weak_ptr<net::Lane> lane;
  };

  Mutex mutex_;
  std::deque<Entry> entries_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::agent
