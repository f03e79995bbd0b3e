#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "io/store/cell_records.h"
#include "programs/controller/cells/arrivals.h"

namespace ferry::controller {

struct SoundRecords {
  std::vector<store::Entry> entries;
  std::set<std::string> hosts_away;                     // whose records were left out
  std::multimap<std::string, std::string> guests_away;  // their hosts, by uid and by name
  Arrivals arrivals;
  // The moves that a backup shows on their way to a host that is away, by their guests' keys.
  std::map<std::string, BoundAway> bound_away;
  // The racks of the hosts that are away, and that no other cell has taken over yet.
  std::map<std::string, std::string> untaken;
};

// Loads a cell's records, after mending in the store those that a leader must not act on.
//
// A host that the hosts file gives to another cell is left out, with its guests: this cell would
// never hear of them again, and so would call them lost. The file may be wrong, so they stay in the
// store. If the host comes back, only a guest that another cell has deleted or moved is forgotten.
// `led` are the cells that exist, whether or not this controller's file has them.
Result<SoundRecords> load_sound_records(store::Client& store, store::CellRecords& records,
                                        const CellId& cell, const HostsFile& listed,
                                        const std::set<CellId>& led);

}  // namespace ferry::controller
