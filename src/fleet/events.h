#pragma once

#include <string>

#include "fleet/inventory.h"

namespace ferry::fleet {

// Each tells of its subject's present state.
void announce(Inventory& inventory, const Vm& vm, const std::string& detail = "");
void announce(Inventory& inventory, const Migration& migration);
void announce(Inventory& inventory, const Job& job);
void announce_if_presumed_lost(Inventory& inventory, Vm& vm);
void announce_if_changed(Inventory& inventory, Host& host);

}  // namespace ferry::fleet
