#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "wire/control.pb.h"

namespace ferry::agent {

// What has ended and no controller has acknowledged yet: one file each in the data folder. No
// promise rests on them, so a full disk is counted and changes nothing else.
class Outcomes {
 public:
  using Save = std::function<void(const std::filesystem::path&, const wire::Outcome&)>;

  Outcomes(std::filesystem::path folder, Save save);

  void add(const wire::Outcome& outcome);
  void acknowledge(const std::string& id);

  // Whether that id has ended lately, acknowledged or not. An order for it is a late repeat.
  bool knows(const std::string& id) const;
  const std::map<std::string, wire::Outcome>& unacknowledged() const { return unacknowledged_; }

 private:
  const std::filesystem::path folder_;
  const Save save_;
  std::map<std::string, wire::Outcome> unacknowledged_;
  std::deque<std::string> acknowledged_;
};

}  // namespace ferry::agent
