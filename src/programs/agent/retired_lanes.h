#pragma once

#include <atomic>
#include <deque>

#include "base/mutex.h"
#include "io/net/lane.h"

namespace ferry::agent {

// Keeps lanes that are out of service open until the peer closes them. A hung stream may still
// deliver frames of an old epoch, and this lets the agent count them as rejected. If such a lane
// can be kept no longer, it is reset and is itself counted. Thread-safe.
class RetiredLanes {
 public:
  enum class Move { kEnded, kPaused, kConnected };
  // Each runs on the lane's thread.
  struct Fenced {
    std::function<void(Epoch)> on_frame;  // with the epoch of each frame that still arrives
    std::function<Move()> move;
    std::function<void()> on_reset;
  };

  // Call these on the lane's thread. The first keeps it for a minute at most, and the second for as
  // long as its move lasts and an hour more.
  void take(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane);
  void take_fenced(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane, Fenced fenced);
  // For either end of an overloaded path. TCP would go on resending these lanes' last pages, which
  // the peer only rejects, and after a switch's reboot those of a crowd can fill the link by
  // themselves. It spares those that have long outlived a resume: they are hung, and not on their
  // way.
  void reset_all();

 private:
  struct Entry {
    net::Reactor* reactor;
    std::weak_ptr<net::Lane> lane;
    std::function<void()> on_reset = [] {};
    // At how many looks in a row its move has had a newer channel.
    std::shared_ptr<std::atomic<int>> outlived = std::make_shared<std::atomic<int>>(0);

    void reset() const;
  };

  void add(const Entry& entry);
  static void watch(const Entry& entry, const std::function<Move()>& move, Time until);

  Mutex mutex_;
  std::deque<Entry> entries_ FERRY_GUARDED_BY(mutex_);
};

}  // namespace ferry::agent
