#pragma once

#include <map>
#include <optional>

#include "core/fleet/planner/layout.h"

namespace ferry::fleet {

// How the guests of each anti-affinity group lie over the racks. A move narrows its group's spread
// if it ends in a rack with as many of the group as the rack that it left, since one switch can
// then silence more of them.
class Spread {
 public:
  explicit Spread(const Layout& layout) : layout_(layout) {}

  bool narrows(const Layout::Guest& guest, Index host) const;
  bool forbids(const Layout::Guest& guest, Index host) const {
    return guest.keeps_spread && narrows(guest, host);
  }
  // A `sign` of -1 takes the move back.
  void place(const Layout::Guest& guest, Index host, int sign = 1);

 private:
  // A move between racks may be aborted, so its guest may end in either, and is sure of neither.
  struct Members {
    int most = 0;
    int fewest = 0;
  };

  Members& members(Label label, Index host) const;

  const Layout& layout_;
  mutable std::optional<std::map<std::pair<Label, Index>, Members>> racks_;  // counted on first use
};

void move_member(Layout& layout, Label label, Index source, Index destination);

}  // namespace ferry::fleet
