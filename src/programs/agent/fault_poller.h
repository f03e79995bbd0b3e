#pragma once

#include "base/fd.h"
#include "io/net/lane.h"
#include "programs/agent/cpu_budget.h"

namespace ferry::agent {

// Decides when the urgent thread busy-polls instead of sleeping. Waking an idle CPU takes longer
// than fetching a page over an idle network, but polling uses a whole CPU. So the thread polls only
// while a vCPU waits, and between faults that come in quick succession. It never polls if the round
// trip is long, since faults are then slow anyway, or if the host has no CPU to spare. Use it on
// the urgent thread only.
class FaultPoller {
 public:
  // It polls between faults that usually come less than `longest_gap` apart.
  FaultPoller(net::Reactor& urgent, const CpuBudget& cpu, Duration longest_gap);

  // A destination has read a fault.
  void on_blocked();
  // A guest has been told to stop or to load, and every vCPU waits for its answer.
  void on_guest_asked();
  // A source has answered a fault's fetch, or a destination has installed the answer.
  void on_served(net::Lane& lane);

 private:
  bool has_spare_cores() const;

  net::Reactor& urgent_;
  const CpuBudget& cpu_;
  const Duration longest_gap_;
  const Fd load_;
  Time judged_at_;
  bool worthwhile_ = false;
  Time served_at_;
  Duration usual_gap_ = 1s;
  Time next_expected_by_;
  uint32_t outstanding_ = 0;
  Time answer_expected_by_;
};

}  // namespace ferry::agent
