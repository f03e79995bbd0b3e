#pragma once

#include <vector>

#include "core/fleet/planner/layout.h"

namespace ferry::fleet {

// Of two speeds, either of which may be 0 for unknown.
inline uint32_t slower(uint32_t a, uint32_t b) { return a == 0 || b == 0 ? a + b : std::min(a, b); }

// How much of each link some set of flows takes, each at its full speed.
class Links {
 public:
  explicit Links(const Layout& layout);

  void add(Index source, Index destination, Index job);

  bool can_send(Index source) const;
  bool can_carry(Index source, Index destination) const;

 private:
  struct Load {
    double out = 0;
    double in = 0;
  };

  const Layout& layout_;
  std::vector<Load> hosts_;
  std::vector<Load> racks_;
};

}  // namespace ferry::fleet
