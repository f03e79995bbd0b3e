#pragma once

#include "core/fleet/model.h"

namespace ferry::fleet {

// Works everything out again from scratch, and stops the program if the model is not as that says.
// It takes time in proportion to the cell. The cheap checks are in the Reconciler, and always on.
void check_invariants(const Model& model);

}  // namespace ferry::fleet
