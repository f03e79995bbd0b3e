#pragma once

#include "fleet/inventory.h"

namespace ferry::fleet {

// Copies a side's figures into the migration's view.
void note_figures(Inventory& inventory, Migration& migration, const wire::MigrationReport& report);
void note_missing(Inventory& inventory, Migration& migration, const wire::Outcome& outcome);

// Brings an unfinished migration's state into line with what its sides say.
void update_state(Inventory& inventory, Migration& migration);

// Learns what the links carry, for fleets whose operators have not said.
void measure_uplinks(Inventory& inventory);
uint32_t uplink_flows(const Inventory& inventory, const std::string& rack);

}  // namespace ferry::fleet
