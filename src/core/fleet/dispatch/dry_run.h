#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// What a job would do, if it were submitted now. Changes nothing.
api::Plan dry_run(const Model& model, const Job& job);

}  // namespace ferry::fleet
