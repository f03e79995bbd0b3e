// What follows from the evidence: how migrations end, and which guests are lost.
#pragma once

#include <optional>
#include <string>

#include "fleet/inventory.h"

namespace ferry::fleet {

// That generation has run on that host, brought by that migration if it is known; and, has held all
// of its pages.
void note_started(Inventory& inventory, Vm& vm, Host& host, uint64_t incarnation,
                  uint64_t generation, const std::string& arrived_by = "");
void note_whole(Vm& vm, uint64_t generation);
// It runs, whatever was said of it. Only a false declaration or probe can have called it lost.
void note_alive(Inventory& inventory, Vm& vm);

// Ends whichever of a guest's migrations are over, and calls it lost or deleted if it is.
void review(Inventory& inventory, Vm& vm);

// What a side that still lists a migration must be told, if anything.
std::optional<wire::Orders::Verdict> verdict_for(const Inventory& inventory,
                                                 const Migration& migration, wire::Role role);

// Asks both sides to give up. It has no effect once they are committed.
void abort_migration(Inventory& inventory, Migration& migration, std::string reason);

void end_migration(Inventory& inventory, Migration& migration, api::Migration::State state,
                   const std::string& reason);
void end_verification(Inventory& inventory, Vm& vm, api::Verification::Result result,
                      const std::string& reason);
void set_life(Inventory& inventory, Vm& vm, Life::Life life, const std::string& reason);

}  // namespace ferry::fleet
