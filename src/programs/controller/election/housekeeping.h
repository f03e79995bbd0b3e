#pragma once

#include <string>

#include "io/net/event_loop.h"
#include "io/store/client.h"
#include "programs/controller/election/election.h"

namespace ferry::controller {

// Keeps the store from growing: it compacts the history, and clears away reservations of names
// that a controller died holding. The first live controller does it for all.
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
