// What would keep each host from being emptied, or would cost its VMs more than they need lose. It
// asks the checks that enrolments and plans ask, and changes nothing. Whether the cell has room
// depends on the job, and is left to its dry run.
#pragma once

#include <vector>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Fills in Host::readiness. The hosts must be the model's.
void add_readiness(const Model& model, std::vector<api::Host>& hosts);

}  // namespace ferry::fleet
