#pragma once

#include <functional>
#include <map>
#include <string>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {

// Carries the pre-copies of a rig's hosts over links that they share fairly. Call step() after each
// of the rig's steps. All rates are in Mbit/s, and a link that is not listed has no limit.
class SharedLinks {
 public:
  explicit SharedLinks(Rig& rig);

  void step();
  // How many moves sent in the last step over each link, which is named as in "from r0" and
  // "into r1h2".
  const std::map<std::string, int>& moves() const { return moves_; }

  std::map<std::string, double> mbit;  // by host or rack, each way
  // What a move would reach if its links had no limit, and how fast its guest writes.
  std::function<double(const wire::MigrationReport&)> most_mbit = [](auto&) { return 1e5; };
  std::function<double(const wire::VmSpec&)> written_mbit = [](auto&) { return 1; };

 private:
  Rig& rig_;
  std::map<std::string, int> moves_;
};

}  // namespace ferry::fleet::testing
