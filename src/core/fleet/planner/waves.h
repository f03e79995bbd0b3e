#pragma once

#include <vector>

#include "core/fleet/planner/layout.h"
#include "core/fleet/planner/planner.h"

namespace ferry::fleet {

struct Wave {
  std::vector<Index> begin;  // waiting hosts whose turn has come
  Index give_back = kNone;   // an emptying host that can't finish, and whose room others could use
  // Guests that leave before their hosts' turn, to show whether those are slow, and where they go.
  std::vector<std::pair<Index, Index>> scouts;
  bool stuck = false;  // hosts wait, nothing is under way, and none of them can be emptied
  // Instead of `stuck`, if a canary has room that the guests may take only once it has passed.
  bool awaits_canary = false;
  bool lacks_room = false;  // it is stuck, or would be but for the hosts that it has left for later
};

// Which hosts a rolling job empties next. A host's turn comes when its guests fit on patched hosts,
// so that they move once. Only the first few hosts, and any needed to get unstuck or to gather room
// (gathering.h), are emptied onto unpatched ones. Once half of the hosts are done, those that will
// take longest go first, or they would end the roll alone (journal/end-of-a-roll.md).
Wave plan_wave(const Layout& layout, Index job);

void apply(const Wave& wave, Layout& layout);

// What keeps a guest where it is, when its roll's wave is stuck.
Wait why_no_turn(const Layout& layout, const Layout::Guest& guest);

}  // namespace ferry::fleet
