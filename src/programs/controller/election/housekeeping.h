#pragma once

#include <string>

#include "io/net/event_loop.h"
#include "io/store/client.h"
#include "programs/controller/election/election.h"

namespace ferry::controller {

// Clears the reservations of guests' names that dead controllers left in the store. The first live
// controller does this for all of them.
class Housekeeping {
 public:
  Housekeeping(store::Client& store, const Election& election, std::string controller);

 private:
  Result<> tidy();

  store::Client& store_;
  const Election& election_;
  const std::string controller_;
  store::Revision last_round_ = 0;
  net::EventLoop loop_;
  net::Timer timer_{loop_};
};

}  // namespace ferry::controller
