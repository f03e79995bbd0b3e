#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Recomputes every status from scratch, and aborts the program if the model differs. It takes time
// in proportion to the cell. The cheap checks are in the Reconciler, and always on.
void check_invariants(const Model& model);

}  // namespace ferry::fleet
