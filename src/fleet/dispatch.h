// Between the status and the planner.
#pragma once

#include "fleet/model.h"

namespace ferry::fleet {

// Advances the jobs, and starts what the planner says.
void dispatch(Model& model);

// What a job would do, if it were submitted now. Changes nothing.
api::Plan dry_run(const Model& model, const Job& job);

}  // namespace ferry::fleet
