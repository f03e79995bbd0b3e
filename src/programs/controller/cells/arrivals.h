// What a cell takes over when the hosts file gives it another cell's host: all that keeps the host
// closed or has opened it, the records of its guests, and the receipts of requests about them.
//
// The controllers don't read a file at one moment, so the old cell may still take commands. Its
// records are final only once it has *released* the host, by writing the key away/HOST. A cordon is
// taken over at once and again then, but a guest only then, since it might yet be moved.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/fleet/records.pb.h"
#include "io/store/cell_records.h"
#include "programs/controller/services/files.h"

namespace ferry::controller {

using Records = std::map<std::string, records::Record>;  // by key
using Changes = std::vector<store::CellRecords::Change>;

inline const std::string kAway = "away/";  // HOST: the cell that a hosts file gave it to

std::string release_of(const CellId& cell, const std::string& host);  // that key, in full

struct Arrivals {
  std::set<std::string> hosts;       // of which another cell has a record
  std::set<std::string> unreleased;  // they take no reports or requests here, as another cell may
  std::set<std::string> unreturned;  // those whose guests another cell has had since we did
  std::vector<std::string> awaited;  // the keys by which those cells have yet to release them
  std::set<CellId> awaited_cells;
  std::set<std::string> other_guests;  // that those cells list, and not just from a backup
};

Result<std::set<CellId>> other_cells_ever(store::Client& store, const CellId& cell);

// Both edit `all`, and add the same to `changes`.
Result<Arrivals> welcome(store::Client& store, const CellId& cell, const HostsFile& listed,
                         const std::set<CellId>& led, Records& all, Changes& changes);
// Forgets those of a returning host's guests that the other cell has deleted or moved on.
Result<> catch_up_with(store::Client& store, const CellId& other, const std::string& host,
                       Records& all, Changes& changes);

// A backup may place a guest in one cell, and a host that has changed its cell since have it in
// another. This says whether only a backup names the guest, and none of this cell's hosts has it.
bool is_only_in_backup(const records::Vm& guest, uint64_t store_id);
// Those of such guests that one of the cells has since found, in a later generation.
Result<std::set<std::string>> found_in(store::Client& store, const std::set<CellId>& cells,
                                       const std::vector<records::Vm>& guests);

// The ends of a move that a backup shows in flight, and whose destination has left the cell.
struct BoundAway {
  std::string source;
  std::string destination;
};
// Whether, since the restore, another cell has heard the destination, and this one has heard the
// source or has it as dead. If either has the guest, it is then on record.
Result<bool> are_both_ends_heard(store::Client& store, const CellId& cell,
                                 const std::set<CellId>& others, const BoundAway& move);

Result<bool> is_any_known_elsewhere(store::Client& store, const CellId& cell,
                                    const std::set<std::string>& hosts);
// Those of the hosts that another cell has taken over, and has not released.
Result<std::set<std::string>> held_elsewhere(store::Client& store, const CellId& cell,
                                             const HostsFile& listed,
                                             const std::set<std::string>& hosts);
// The rest of them.
Result<std::set<std::string>> untaken(store::Client& store, const CellId& cell,
                                      const HostsFile& listed, std::set<std::string> hosts);
Result<bool> is_any_released(store::Client& store, const std::vector<std::string>& awaited);

// Erases the guest's moves in flight, and leaves a note that each is owed its after-move command.
void drop_moves_of(const std::string& guest, Records& all, Changes& changes);

}  // namespace ferry::controller
