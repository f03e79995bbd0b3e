#pragma once

#include "fleet/inventory.h"

namespace ferry::fleet {

// All that follows from time passing: silence, probes, the census, stuck prepares and old records.
void keep_watch(Inventory& inventory);

void absorb_probe(Inventory& inventory, const Probe& probe, Power power);

}  // namespace ferry::fleet
