#pragma once

#include <string>

#include "controller/cells/leaders.h"

namespace ferry::controller {

// Releases the parts of jobs that wait, in the cells led here, for another cell's part to end.
// It lives on the loop of `leaders`.
class Turns {
 public:
  Turns(const Election& election, Leaders& leaders, net::EventLoop& loop);

 private:
  void look_for_waiting_parts();
  void release_after(const std::string& earlier_cell, const std::string& cell,
                     const std::string& job);

  const Election& election_;
  Leaders& leaders_;
  net::Timer timer_;
};

}  // namespace ferry::controller
