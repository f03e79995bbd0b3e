// A guest that a job had to move to a rack with others of its anti-affinity group is marked with
// that rack, which is a concern for as long as they are together there.
#pragma once

#include <string>
#include <vector>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The other living guests of its group.
std::vector<const Vm*> fellows_in(const Model& model, const Vm& vm, const std::string& rack);

// Call it as each move begins.
void note_gathering(Model& model, const Vm& vm, const Host& destination, bool has_to_gather);

}  // namespace ferry::fleet
