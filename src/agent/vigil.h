#pragma once

#include "base/fd.h"
#include "net/reactor.h"

namespace ferry::agent {

// Waking a thread takes longer than fetching a page. So while faults are frequent, and the host has
// cores to spare, the urgent thread polls instead of sleeping. On that thread only.
class Vigil {
 public:
  Vigil(net::Reactor& urgent, int cores);

  // A fault has been read, or its fetch has come.
  void on_fault();

 private:
  bool has_spare_cores(Time now);

  net::Reactor& urgent_;
  const int cores_;
  const Fd load_;
  Time last_fault_at_;
  Duration usual_gap_ = 1s;
  Time load_read_at_;
  bool spare_cores_ = false;
};

}  // namespace ferry::agent
