// One step of a cell's jobs: survey the cell, ask the planner, and turn its answer into intent.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Choosing which hosts a roll empties next takes a look at every guest that it has yet to move.
// Starting moves takes a look only at those whose turn has come.
enum class Scope { kMoves, kWaves };

// Advances the jobs, and starts what the planner says.
void dispatch(Model& model, Scope scope);

}  // namespace ferry::fleet
