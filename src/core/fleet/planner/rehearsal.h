#pragma once

#include <vector>

#include "core/fleet/planner/layout.h"
#include "core/fleet/planner/planner.h"

namespace ferry::fleet {

struct Rehearsal {
  struct Move {
    Index guest;
    Index source;
    Index destination;
    bool steps_aside = false;
  };
  struct Turn {  // of a roll's host
    Index host;
    size_t after_moves;
    bool is_patched;  // or else it is given back
  };
  struct Unplaced {
    Index guest;
    Index host;
    Wait wait;
  };
  std::vector<Move> moves;         // in order
  std::vector<Turn> turns;         // likewise
  std::vector<Unplaced> unplaced;  // those that only wait for a neighbour come last
};

// Runs one job to its end, as if moves, patches and soaks took no time and other jobs stood still.
// `bystanders` may step aside for it (make_room.h), and are numbered after the layout's guests.
Rehearsal rehearse(const Layout& layout, Index job,
                   const std::vector<Layout::Guest>& bystanders = {});

// Moves one of the layout's guests at once.
void carry(Layout& layout, Layout::Guest& guest, Index destination);

}  // namespace ferry::fleet
