#pragma once

#include "base/fd.h"
#include "net/lane.h"

namespace ferry::agent {

// Waking a thread takes longer than fetching a page over an idle network. So while faults are
// frequent, their round trip is short and the host has cores to spare, the urgent thread polls
// instead of sleeping. On that thread only.
class Vigil {
 public:
  Vigil(net::Reactor& urgent, int cores);

  // A fault's fetch, or its answer, has come on this lane.
  void on_fault(net::Lane& lane);

 private:
  bool has_spare_cores() const;

  net::Reactor& urgent_;
  const int cores_;
  const Fd load_;
  Time last_fault_at_;
  Duration usual_gap_ = 1s;
  Time judged_at_;
  bool worthwhile_ = false;
};

}  // namespace ferry::agent
