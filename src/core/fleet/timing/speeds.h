// Which end of a slow move is the slow one. A host's speed is the most that its moves have shown it
// to carry, so neither a slow peer nor a shared link makes a sound host seem slow.
#pragma once

#include <string>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Adds what the move shows to the links of its two hosts. It may have ended in any way, or not yet.
void weigh_speed(const Job& job, const Migration& move, timing::Link& sends,
                 timing::Link& receives);

// In bytes a second; 0 if it has had no move.
double speed_of(const timing::Link& link);

// Whether the link has only been as quick as its one peer, which was no quicker with others. So it
// says nothing of its own host. For example, a host that sends at 100 to each of three hosts is
// slow, and they are not.
bool only_shows_its_peer(const timing::Link& link, const timing::Link& of_first_peer);

}  // namespace ferry::fleet
