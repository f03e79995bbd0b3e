#pragma once

#include <functional>
#include <vector>

#include "core/fleet/cell.h"
#include "programs/controller/controller.pb.h"

namespace ferry::controller {

// A cordon and a guest's labels outlast the store only on their host's disk. So this holds their
// answers back until the host has them there. If it is away or slow, the answer says so.
class Confirmations {
 public:
  using Deliver = std::function<void(Answer)>;

  Confirmations() = default;
  Confirmations(const Confirmations&) = delete;
  ~Confirmations();

  // The answer shows one host, one guest or an error.
  void hold(fleet::Cell& cell, Answer answer, Deliver deliver);
  void release(const fleet::Cell& cell);

 private:
  struct Held {
    HostId host;
    uint64_t asked = 0;
    Time deadline;
    Answer answer;
    Deliver deliver;

    void give_up();
  };

  std::vector<Held> held_;
};

}  // namespace ferry::controller
