#pragma once

#include <deque>

#include "base/mutex.h"
#include "io/net/lane.h"

namespace ferry::agent {

// Keeps lanes that are out of service open until the peer closes them. A hung stream may still
// deliver frames of an old epoch, and this lets the agent count them as rejected. If such a lane
// can be kept no longer, it is reset and is itself counted. Thread-safe.
class RetiredLanes {
 public:
  // Each runs on the lane's thread.
  struct Fenced {
    std::function<void(Epoch)> on_frame;  // with the epoch of each frame that still arrives
    std::function<bool()> move_lasts;
    std::function<void()> on_reset;
  };

  // Call these on the lane's thread. The first keeps it for a minute at most, and the second for as
  // long as its move lasts and an hour more.
  void take(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane);
  void take_fenced(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane, Fenced fenced);
  // For either end of an overloaded path. TCP would go on resending these lanes' last pages, which
  // the peer only rejects, and after a switch's reboot those of a crowd can fill the link by
  // themselves.
  void reset_all();

 private:
  struct Entry {
    net::Reactor* reactor;
    std::weak_ptr<net::Lane> lane;
    std::function<void()> on_reset = [] {};

    void reset() const;
  };

  void add(const Entry& entry);
  static void watch(const Entry& entry, const std::function<bool()>& move_lasts, Time until);

  Mutex mutex_;
  std::deque<Entry> entries_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::agent
