#pragma once

#include <vector>

#include "io/store/cell_records.h"
#include "programs/controller/services/files.h"

namespace ferry::controller {

// Loads a cell's records, after mending in the store those that a leader must not act on.
//
// A host that the hosts file gives to another cell is forgotten, with its guests, which it reports
// to its new leader. This cell would never hear of them again, and so would call them lost.
Result<std::vector<store::Entry>> load_sound_records(store::CellRecords& records,
                                                     const CellId& cell, const HostsFile& listed);

}  // namespace ferry::controller
