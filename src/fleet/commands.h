#pragma once

#include "fleet/inventory.h"

namespace ferry::fleet {

// A command that is refused changes nothing.
api::Reply carry_out(Inventory& inventory, const api::Command& command);

}  // namespace ferry::fleet
