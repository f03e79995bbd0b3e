#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "io/net/tcp.h"
#include "programs/controller/cells/workers.h"

namespace ferry::controller {

// Where agents and other controllers call. A certificate decides all that its caller may say: a
// host reports on itself, and a controller asks questions.
class FleetPort {
 public:
  // Several, because after a leader's death all of its hosts shake hands at once.
  static size_t thread_count();

  FleetPort(const Services& services, Workers& workers);

  Result<> listen();

 private:
  class Call;

  void admit(Fd socket);
  size_t strangers_allowed();
  // A call counts against its certificate's allowance, or against the strangers' until it has one.
  bool join(const std::string& who, size_t allowance);
  void leave(const std::string& who);

  const Services& services_;
  Workers& workers_;
  std::vector<net::EventLoop> loops_;
  net::EventLoop accept_loop_;  // apart, so that a flood of calls silences nobody
  size_t next_loop_ = 0;
  Mutex mutex_;
  std::map<std::string, size_t> calls_ FERRY_GUARDED_BY(mutex_);
  size_t all_calls_ FERRY_GUARDED_BY(mutex_) = 0;
  std::vector<std::unique_ptr<net::Listener>> listeners_;
};

}  // namespace ferry::controller
