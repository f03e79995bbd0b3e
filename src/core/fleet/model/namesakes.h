#pragma once

#include <vector>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The cell's VMs that this host would refuse, since it has another domain of their name.
std::vector<const Vm*> refused_for_their_names(const Model& model, const Host& host);

}  // namespace ferry::fleet
