#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/units.h"

namespace ferry::controller {

// Bounds how many of each token's refused requests become events. A client can be refused thousands
// of times a second, and those events would push out the ones that a pager waits for.
class RefusalRations {
 public:
  static constexpr int kAtOnce = 1000;
  static constexpr Duration kInterval = 10s;

  // Nothing if this refusal is to be left out. Otherwise, how many were since the last admitted.
  std::optional<uint64_t> admit(const std::string& user, Time now) {
    Ration& ration = rations_[user];
    const Time whole_at = std::max(ration.whole_at, now) + kInterval;
    if (whole_at > now + kAtOnce * kInterval) {
      ++ration.left_out;
      return std::nullopt;
    }
    ration.whole_at = whole_at;
    return std::exchange(ration.left_out, 0);
  }

 private:
  struct Ration {
    Time whole_at;  // when all that was used of it has come back
    uint64_t left_out = 0;
  };

  std::map<std::string, Ration> rations_;
};

}  // namespace ferry::controller
