// Turns the planner's word about one move into intent: to prepare it, let it go, or withdraw it.
#pragma once

#include "core/fleet/model/model.h"
#include "core/fleet/status/forwarders.h"

namespace ferry::fleet {

// A `parked` move is prepared, and then waits for release_move().
void start_move(Model& model, const Job& job, const Vm& vm, const Host& source,
                const Host& destination, bool parked, const ForwarderChooser& forwarders);
void release_move(Model& model, const Migration& migration);
void set_precedence(Model& model, const Migration& migration, Layout::Flow::Precedence precedence);

// Those that the rules now forbid, and those that stand in the way of a rescue or a test.
void withdraw_unwanted_moves(Model& model);
void withdraw_if_destination_is_closed(Model& model, const Migration& migration);

}  // namespace ferry::fleet
