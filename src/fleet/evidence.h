// What the evidence proves. Silence proves nothing, and neither does the store.
#pragma once

#include <string>

#include "fleet/inventory.h"

namespace ferry::fleet {

// That side has no image for this migration, and will never have one.
bool source_gone(const Migration& migration, const Vm* vm);
bool destination_gone(const Migration& migration, const Vm* vm);
std::string why_gone(const Host& host, uint64_t incarnation);

// The guest runs on at the source, and the source knows nothing of the migration.
bool source_gave_up(const Migration& migration, const Vm& vm);

// The guest's host has been heard since we learned that it was there, or that boot is over.
bool host_has_answered(const Vm& vm);

// It can't have gone anywhere that we don't know of, or nobody would care if it had.
bool is_accounted_for(const Inventory& inventory, const Vm& vm);

// No image of it runs, or ever can.
bool is_beyond_hope(const Inventory& inventory, const Vm& vm);

// It runs with pages missing, and its source still has them.
bool has_both_halves(const Vm& vm);

// It would be lost, but that it may have moved to a host that has not answered. We have waited as
// long as is any use, so an operator must decide.
bool has_vanished(const Inventory& inventory, const Vm& vm);

// Empty unless it has vanished, or depends on a host that has been silent for too long.
std::string why_presumed_lost(const Inventory& inventory, const Vm& vm);

}  // namespace ferry::fleet
