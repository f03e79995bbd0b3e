#pragma once

#include <map>
#include <vector>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The cell's VMs that this host would refuse, since it has another domain of their name.
std::vector<const Vm*> refused_for_their_names(const Model& model, const Host& host);
// The same for every host, and with each VM whose UUID it has under another name.
using Refusals = std::map<const Host*, std::vector<const Vm*>>;
Refusals find_refusals(const Model& model);

}  // namespace ferry::fleet
