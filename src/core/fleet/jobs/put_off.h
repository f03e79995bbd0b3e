// A roll puts off a host that would hold up the others, and comes back to it later. Such a host
// stays in service. That is one whose last guests the before-move command keeps refusing, one whose
// guest can't move (unmovable.h), or one in a rack that is set aside (rack_outages.h). A new leader
// finds each out again.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

bool is_put_off(const Model& model, const Job& job, const Host& host);

// Call it for each move that has ended.
void count_veto(const Model& model, const EndedMove& move);
// For a host that its roll is emptying. Returns whether it has lost its turn.
bool step_back_if_vetoed(Model& model, const Host& host);
// Likewise if each of its last guests has been unresponsive or vetoed for a minute. It waits until
// they answer.
bool step_back_if_guests_hang(Model& model, const Host& host);

// What the roll has left for later; empty if nothing.
std::string describe_put_off(const Model& model, const Job& job);

}  // namespace ferry::fleet
