#pragma once

#include "programs/controller/cells/leaders.h"
#include "programs/controller/jobs/job_history.h"

namespace ferry::controller {

// Keeps the history of jobs. Every controller samples for itself, so a change of leader loses none.
// It lives on the loop of `leaders`.
class JobSampler {
 public:
  JobSampler(Leaders& leaders, net::EventLoop& loop);

  const JobHistory& history() const { return history_; }

 private:
  void sample();
  void take(const std::vector<Answer>& answers);

  Leaders& leaders_;
  net::Timer timer_;
  JobHistory history_;
  bool any_active_ = false;
};

}  // namespace ferry::controller
