#pragma once

#include "core/host/switchboard.h"
#include "io/net/lane_listener.h"
#include "programs/agent/probes.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// Accepts lanes, and does with each as the switchboard says.
class Reception {
 public:
  Reception(Runtime& runtime, const host::Switchboard& switchboard);

  Result<> listen(net::EventLoop& accept_loop);

 private:
  void on_first_frame(const std::shared_ptr<net::Lane>& lane, const wire::Frame& frame);
  // `reactor` is the lane's present one.
  void on_hello(net::Reactor& reactor, const std::shared_ptr<net::Lane>& lane,
                const wire::Frame& frame);

  Runtime& runtime_;
  const host::Switchboard& switchboard_;
  Probes probes_;
  net::LaneListener listener_;
};

}  // namespace ferry::agent
