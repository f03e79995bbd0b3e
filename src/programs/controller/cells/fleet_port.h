#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "io/net/tcp.h"
#include "programs/controller/cells/workers.h"

namespace ferry::controller {

// The port to which agents and other controllers connect. The certificate decides what a caller may
// send: a host reports on itself, and a controller asks questions.
class FleetPort {
 public:
  // The port has several threads, because when a leader dies all of its hosts reconnect at once.
  static size_t thread_count();

  FleetPort(const Services& services, Workers& workers);

  Result<> listen();

 private:
  class Call;

  void admit(Fd socket);
  size_t strangers_allowed();
  // Counts a connection against its certificate's allowance, or against the strangers' until it has
  // shown one. Returns false if the allowance is used up.
  bool join(const std::string& who, size_t allowance);
  void leave(const std::string& who);

  const Services& services_;
  Workers& workers_;
  std::vector<net::EventLoop> loops_;
  // Its own thread, so that a flood of connections can't delay heartbeats.
  net::EventLoop accept_loop_;
  size_t next_loop_ = 0;
  Mutex mutex_;
  std::map<std::string, size_t> calls_ FERRY_GUARDED_BY(mutex_);
  size_t all_calls_ FERRY_GUARDED_BY(mutex_) = 0;
  std::vector<std::unique_ptr<net::Listener>> listeners_;
};

}  // namespace ferry::controller
