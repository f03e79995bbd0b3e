#pragma once

#include "fleet/inventory.h"

namespace ferry::fleet {

// Learns what a host has, whether or not the store ever heard of it. The work follows the size of
// the report, not of the cell.
void absorb_report(Inventory& inventory, wire::Report report);

// The host's memory is proven gone.
void absorb_death(Inventory& inventory, Host& host);

}  // namespace ferry::fleet
