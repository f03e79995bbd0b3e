// Between the inventory and the planner.
#pragma once

#include "fleet/inventory.h"

namespace ferry::fleet {

// Advances the jobs, and starts what the planner says.
void dispatch(Inventory& inventory);

// What a job would do, if it were submitted now. Changes nothing.
api::Plan dry_run(Inventory& inventory, const Job& job);

}  // namespace ferry::fleet
