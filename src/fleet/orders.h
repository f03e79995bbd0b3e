#pragma once

#include "fleet/inventory.h"

namespace ferry::fleet {

// Adds to the outbox the orders of each host whose orders have changed, or may have been lost.
void issue_orders(Inventory& inventory);

}  // namespace ferry::fleet
