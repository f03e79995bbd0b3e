#pragma once

#include "agent/runtime.h"

namespace ferry::agent {

// What has ended and no controller has acknowledged yet: one file each in the data folder. No
// promise rests on them, so a full disk is counted and changes nothing else.
class Outcomes {
 public:
  explicit Outcomes(Runtime& runtime);

  void add(const wire::Outcome& outcome);
  void acknowledge(const std::string& id);

  // Whether that id has ended lately, acknowledged or not. An order for it is a late repeat.
  bool knows(const std::string& id) const;
  const std::map<std::string, wire::Outcome>& unacknowledged() const { return unacknowledged_; }

 private:
  Runtime& runtime_;
  const std::filesystem::path folder_;
  std::map<std::string, wire::Outcome> unacknowledged_;
  std::deque<std::string> acknowledged_;
};

}  // namespace ferry::agent
