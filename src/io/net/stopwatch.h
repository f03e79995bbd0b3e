#pragma once

#include <cstdint>
#include <deque>

#include "base/units.h"

namespace ferry::net {

// Times each write to a TCP socket, from its last byte leaving the host to its acknowledgement.
// The kernel stamps both moments, so no thread's lateness is counted; and unlike TCP's own average,
// one slow packet doesn't taint those after it.
class Stopwatch {
 public:
  struct Samples {
    uint32_t count = 0;
    Duration quickest = Duration::max();
  };

  explicit Stopwatch(int socket) : socket_(socket) {}

  // Once it has run, epoll reports an error on the socket whenever there is something to collect.
  void run(bool on);
  void collect();
  // Those since the last call.
  Samples take_samples();

 private:
  struct Stamp {
    uint32_t byte;
    Duration at;
  };

  void on_acknowledged(const Stamp& stamp);

  const int socket_;
  std::deque<Stamp> unacknowledged_;
  Samples samples_;
  bool running_ = false;
};

}  // namespace ferry::net
