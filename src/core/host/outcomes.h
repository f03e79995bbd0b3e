#pragma once

#include <deque>
#include <map>

#include "core/host/machine.h"

namespace ferry::host {

// What has ended and no controller has acknowledged yet. No promise rests on these being saved, so
// a full disk changes nothing.
class Outcomes {
 public:
  Outcomes(Machine& machine, const std::vector<wire::Outcome>& saved);

  void add(const wire::Outcome& outcome);
  void acknowledge(const std::string& id);

  // Whether that id has ended lately, acknowledged or not. An order for it is a late repeat.
  bool knows(const std::string& id) const;
  const std::map<std::string, wire::Outcome>& unacknowledged() const { return unacknowledged_; }

 private:
  Machine& machine_;
  std::map<std::string, wire::Outcome> unacknowledged_;
  std::deque<std::string> acknowledged_;
};

}  // namespace ferry::host
