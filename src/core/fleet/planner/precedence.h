// Turns among the moves that are under way. A guest's rate of writing shows only once it moves, and
// an uplink may carry less than it claims, so not all of this can be settled as moves start.
//
// - A pre-copy *yields* if it would crowd a busy guest out on a link, or be crowded out itself.
//   Four guests that each write 45% of an uplink all go whole in turn, and are split if they share.
// - Of the guests behind one switch that will be split even so, at most half are at once. The
//   others *await their split*, so that one reboot of that switch can't freeze them all.
//
// A move waits only for those ahead of it in one order, so the first never waits.
#pragma once

#include <vector>

#include "core/fleet/planner/layout.h"

namespace ferry::fleet {

// One for each of the layout's flows.
std::vector<Layout::Flow::Precedence> give_precedence(const Layout& layout);

}  // namespace ferry::fleet
