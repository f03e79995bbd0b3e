#pragma once

#include <set>
#include <string>

#include "programs/controller/cells/leaders.h"

namespace ferry::controller {

// Keeps the parts of a job in step, for the cells led here: it releases those that wait for another
// cell's part to end or for its canary, and halts them when another cell finds harm.
// It lives on the loop of `leaders`.
class Turns {
 public:
  Turns(const Election& election, Leaders& leaders, net::EventLoop& loop);

 private:
  void look_for_waiting_parts();
  void release_after(const std::string& earlier_cell, const std::string& cell,
                     const std::string& job);
  void follow_canary(const std::string& cell, const api::Job& part, int index = 0);
  void follow_halts(const api::Job& part);

  const Election& election_;
  Leaders& leaders_;
  net::Timer timer_;
  std::set<std::string> followed_;  // the jobs whose halts this round has looked for
};

}  // namespace ferry::controller
