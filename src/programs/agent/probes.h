#pragma once

#include <map>

#include "io/net/lane.h"

namespace ferry::agent {

// Answers the pings on other hosts' probes, until a probe closes or says hello.
//
// It does so on the urgent thread, which also answers faults. A probe therefore overtakes a lane
// only when that lane's packets are stuck, and never because this host is short of CPU.
class Probes {
 public:
  // Called on the urgent thread when a probe says hello. It must move, reattach or close the lane.
  using OnHello = std::function<void(const std::shared_ptr<net::Lane>&, const wire::Frame&)>;

  Probes(net::Reactor& urgent, OnHello on_hello)
      : urgent_(urgent), on_hello_(std::move(on_hello)) {}

  // Takes a lane whose first frame is a ping. Call it on the thread that has the lane now.
  void take(const std::shared_ptr<net::Lane>& lane, const wire::Frame& ping);

 private:
  struct Probe;

  void admit(const std::shared_ptr<net::Lane>& lane, const wire::Frame& ping);
  void on_frame(const std::shared_ptr<Probe>& probe, const wire::Frame& frame);

  net::Reactor& urgent_;
  const OnHello on_hello_;
  std::map<std::string, size_t> open_;  // by host
};

}  // namespace ferry::agent
