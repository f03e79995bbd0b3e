// Lays out the status for the planner, and turns the planner's answer into intent.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Choosing which hosts a roll empties next takes a look at every guest that it has yet to move.
// Starting moves takes a look only at those whose turn has come.
enum class Scope { kMoves, kWaves };

// Advances the jobs, and starts what the planner says.
void dispatch(Model& model, Scope scope);

// What a job would do, if it were submitted now. Changes nothing.
api::Plan dry_run(const Model& model, const Job& job);

}  // namespace ferry::fleet
