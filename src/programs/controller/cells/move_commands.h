#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "io/net/event_loop.h"
#include "programs/controller/services/services.h"

namespace ferry::controller {

// Runs the commands before and after moves, for one term. A run outlives its term and even its
// controller, so each holds its guest's lock, as a patch command holds its host's. One guest's runs
// keep their order, and none starts once the term is over. It lives on `loop`.
class MoveCommands : public std::enable_shared_from_this<MoveCommands> {
 public:
  // The guest's next command waits until this has called `next`, on the loop.
  using Done = std::function<void(const Result<std::string>& printed, std::function<void()> next)>;

  MoveCommands(const Services& services, net::EventLoop& loop, std::function<bool()> may_act);

  // If `is_wanted` is false when its turn comes, the run is dropped, and has no result.
  void run(HostCommand& command, HostCommand::Target target, Done done,
           std::function<bool()> is_wanted = {});
  // Calls `then` once none of that guest's commands runs or waits.
  void when_idle(const HostCommand::Target& target, std::function<void()> then);

 private:
  struct Run {
    HostCommand* command;
    HostCommand::Target target;
    Done done;
    std::function<bool()> is_wanted;
  };

  void advance();
  void start(const std::string& guest, const PatchLocks::Lock& lock);
  void finish(const std::string& guest);

  const Services& services_;
  net::EventLoop& loop_;
  const std::function<bool()> may_act_;
  net::Timer timer_{loop_};
  std::map<std::string, std::deque<Run>> runs_;                // by guest
  std::multimap<std::string, std::function<void()>> waiting_;  // likewise
  std::deque<std::string> idle_;  // the guests whose first run neither goes on nor awaits its lock
};

}  // namespace ferry::controller
