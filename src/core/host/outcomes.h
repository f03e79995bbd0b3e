#pragma once

#include <deque>
#include <map>

#include "core/host/machine.h"

namespace ferry::host {

// The outcomes of migrations, verifications and guests that have ended, kept until the leader
// acknowledges them. Safety does not depend on saving them, so a failed save is ignored.
class Outcomes {
 public:
  Outcomes(Machine& machine, const std::vector<wire::Outcome>& saved);

  void add(const wire::Outcome& outcome);
  void acknowledge(const std::string& receipt);

  // True if this id ended recently, acknowledged or not. An order with such an id is a late
  // duplicate.
  bool knows(const std::string& id) const;
  const std::map<std::string, wire::Outcome>& unacknowledged() const { return unacknowledged_; }

 private:
  Machine& machine_;
  std::map<std::string, wire::Outcome> unacknowledged_;
  std::deque<std::string> acknowledged_;
};

}  // namespace ferry::host
