#include "programs/controller/cells/stored_records.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/log.h"
#include "core/fleet/observe/door.h"
#include "io/store/keys.h"
#include "wire/vm.h"

namespace ferry::controller {
namespace {

bool is_record(std::string_view key) {
  return key.starts_with("host/") || key.starts_with("vm/") || key.starts_with("migration/") ||
         key.starts_with("job/");
}

// A job must not end as if it had done a host that was taken from it.
void tell_job(Records& all, const records::Host& host, Changes& changes) {
  const auto found = all.find("job/" + host.job());
  const bool is_done = host.phase() == records::Host::DONE;
  if (found == all.end() || (is_done && host.trial() != records::Host::SOAKING)) return;
  records::Job& job = *found->second.mutable_job();
  if (job.view().state() > api::Job::cancelling || !job.gave_up().empty()) return;
  job.set_gave_up(host.name() + " was given to another cell before its turn was over");
  // Or its other cells would take a second canary.
  api::Job& view = *job.mutable_view();
  if (host.canary() && view.cells_size() > 1 && view.state() <= api::Job::paused &&
      !view.halted()) {
    view.set_state(api::Job::paused);
    view.set_halted(true);
    view.set_reason("its canary " + job.gave_up());
  }
  changes.push_back({found->first, found->second.SerializeAsString()});
}

// The keys of those hosts' guests, and of their moves in flight.
std::vector<std::string> guests_of(const std::set<std::string>& hosts, const Records& all) {
  std::vector<std::string> keys;
  for (const auto& [key, record] : all) {
    if (!record.has_migration() || record.migration().view().state() >= api::Migration::completed)
      continue;
    const wire::MigrationSpec& move = record.migration().spec();
    const auto guest = all.find("vm/" + move.vm().vm());
    if (hosts.contains(guest == all.end() ? move.source() : guest->second.vm().host()))
      keys.push_back(key);
  }
  for (const auto& [key, record] : all) {
    if (record.has_vm() && hosts.contains(record.vm().host())) keys.push_back(key);
  }
  return keys;
}

// A job counts the loaded guests that it has moved, so its record takes over those that leave.
void hand_over_counts(Records& all, const std::string& host, Changes& changes) {
  for (auto& [key, record] : all) {
    if (!record.has_vm() || record.vm().host() != host || record.vm().moved_by().empty()) continue;
    for (const std::string& id : record.vm().moved_by()) {
      const auto found = all.find("job/" + id);
      if (found == all.end() || found->second.job().view().state() > api::Job::cancelling) continue;
      records::Job& job = *found->second.mutable_job();
      job.mutable_view()->mutable_vms()->set_moved(job.view().vms().moved() + 1);
      job.set_deleted_after_loss(job.deleted_after_loss() +
                                 std::ranges::count(record.vm().counted_lost_by(), id));
      changes.push_back({found->first, found->second.SerializeAsString()});
    }
    record.mutable_vm()->clear_moved_by();
    changes.push_back({key, record.SerializeAsString()});
  }
}

bool is_in_flight(const records::Record& record) {
  return record.has_migration() && record.migration().view().state() < api::Migration::completed;
}

// Stands for the backup's store in a guest's record. It can't be 0, which means a record of 0.2.
constexpr uint64_t kStoreOfDroppedMove = ~uint64_t{0};

// The keys of the guests that only a backup names, and shows on their way to one of those hosts.
// This cell will never hear from that host how the move ended.
std::map<std::string, BoundAway> guests_bound_for(const std::set<std::string>& hosts,
                                                  const Records& all, uint64_t store_id) {
  std::map<std::string, BoundAway> keys;
  for (const auto& [key, record] : all) {
    const wire::MigrationSpec& move = record.migration().spec();
    if (!is_in_flight(record) || !hosts.contains(move.destination())) continue;
    const auto found = all.find("vm/" + move.vm().vm());
    if (found == all.end()) continue;
    const records::Vm& guest = found->second.vm();
    if (guest.store() == kStoreOfDroppedMove) continue;
    if (guest.store() != 0 && guest.store() != store_id && guest.life() == records::Vm::ALIVE &&
        !guest.deletion_asked() && !hosts.contains(guest.host())) {
      keys[found->first] = {move.source(), move.destination()};
    }
  }
  return keys;
}

Result<> drop_guests_found_in(store::Client& store, const std::set<CellId>& cells,
                              const std::map<std::string, BoundAway>& bound_away, Records& all,
                              Changes& changes) {
  std::vector<records::Vm> missing;
  for (const auto& [key, record] : all) {
    if (is_only_in_backup(record.vm(), store.store_id()) || bound_away.contains(key))
      missing.push_back(record.vm());
  }
  const auto found = found_in(store, cells, missing);
  if (!found) return fail(found.error());
  for (const std::string& guest : *found) {
    log_warning("guest_found_in_another_cell", {{"vm_uid", guest}});
    // Its moves go first, as each would bring it back.
    if (bound_away.contains("vm/" + guest)) drop_moves_of(guest, all, changes);
    all.erase("vm/" + guest);
    changes.push_back({"vm/" + guest});
  }
  return {};
}

// A guest that neither end has is then judged as if the backup were from before its move.
Result<> drop_moves_that_nobody_has(store::Client& store, const CellId& cell,
                                    const std::set<CellId>& others,
                                    std::map<std::string, BoundAway>& bound_away, Records& all,
                                    Changes& changes) {
  std::vector<std::string> keys;
  for (const auto& [key, move] : bound_away) {
    if (!all.contains(key)) continue;  // it has been found
    const Result<bool> are_heard = are_both_ends_heard(store, cell, others, move);
    if (!are_heard) return fail(are_heard.error());
    if (*are_heard) keys.push_back(key);
  }
  for (const std::string& key : keys) {
    records::Vm& guest = *all.at(key).mutable_vm();
    log_warning("restored_move_dropped", {{"vm_uid", guest.spec().vm()}});
    drop_moves_of(guest.spec().vm(), all, changes);
    // It is still only a backup's guest, but `guests_bound_for` now passes it by. So if a report
    // brings the move back, that costs no further election.
    guest.set_store(kStoreOfDroppedMove);
    changes.push_back({key, all.at(key).SerializeAsString()});
    bound_away.erase(key);
  }
  return {};
}

// A transaction may write a key only once. Each keeps the place of its last change.
void keep_last_of_each(Changes& changes) {
  std::set<std::string> seen;
  std::ranges::reverse(changes);
  std::erase_if(changes, [&](const auto& change) { return !seen.insert(change.key).second; });
  std::ranges::reverse(changes);
}

}  // namespace

Result<SoundRecords> load_sound_records(store::Client& store, store::CellRecords& records,
                                        const CellId& cell, const HostsFile& listed,
                                        const std::set<CellId>& led) {
  Result<std::vector<store::Entry>> entries = records.load();
  if (!entries) return fail(entries.error());
  const size_t prefix = store::keys::records(cell).size();
  Records all;
  std::map<std::string, CellId> were_away;
  Changes changes;
  for (const store::Entry& entry : *entries) {
    const std::string key = entry.key.substr(prefix);
    if (key.starts_with(kAway)) were_away[key.substr(kAway.size())] = CellId(entry.value);
    records::Record record;
    if (!is_record(key) || !record.ParseFromString(entry.value)) continue;
    if (fleet::mend_record(record)) changes.push_back({key, record.SerializeAsString()});
    all[key] = std::move(record);
  }

  // A host that is taken out of the file stays with the cell that had it last.
  std::set<std::string> unlisted;
  for (const auto& [host, home] : were_away) {
    if (!listed.homes.contains(host)) unlisted.insert(host);
  }
  const auto held = held_elsewhere(store, cell, listed, unlisted);
  if (!held) return fail(held.error());

  std::set<std::string> away;
  for (const auto& [key, record] : all) {
    const std::string& host = record.host().name();
    if (!record.has_host() || !(listed.is_elsewhere(host, cell) || held->contains(host))) continue;
    away.insert(host);
    tell_job(all, record.host(), changes);
    hand_over_counts(all, host, changes);
    if (were_away.erase(host) > 0) continue;
    log_warning("host_left_cell", {{"host", host}, {"cell", cell}});
    changes.push_back({kAway + host, listed.homes.at(host).value});
  }
  for (const auto& [host, home] : were_away) {
    // It may have been in any of them since, even one that has been merged away.
    const auto others = other_cells_ever(store, cell);
    if (!others) return fail(others.error());
    for (const CellId& other : *others) {
      const Result<> caught_up = catch_up_with(store, other, host, all, changes);
      if (!caught_up) return fail(caught_up.error());
    }
  }
  Result<Arrivals> arrivals = welcome(store, cell, listed, led, all, changes);
  if (!arrivals) return fail(arrivals.error());
  for (const auto& [host, home] : were_away) changes.push_back({kAway + host});
  std::set<CellId> other_cells = led;
  other_cells.erase(cell);
  std::map<std::string, BoundAway> bound_away = guests_bound_for(away, all, store.store_id());
  const Result<> dropped = drop_guests_found_in(store, other_cells, bound_away, all, changes);
  if (!dropped) return fail(dropped.error());
  const Result<> ended =
      drop_moves_that_nobody_has(store, cell, other_cells, bound_away, all, changes);
  if (!ended) return fail(ended.error());

  if (!changes.empty()) {
    keep_last_of_each(changes);
    if (const Result<> applied = records.apply(changes); !applied) return fail(applied.error());
    entries = records.load();
    if (!entries) return fail(entries.error());
  }
  std::set<std::string> elsewhere = arrivals->unreturned;
  elsewhere.insert(away.begin(), away.end());
  const std::vector<std::string> guests = guests_of(elsewhere, all);
  std::set<std::string> left_out(guests.begin(), guests.end());
  for (const std::string& host : away) {
    left_out.insert("host/" + host);
    left_out.insert(kAway + host);
  }
  std::erase_if(*entries, [&](const store::Entry& entry) {
    return left_out.contains(entry.key.substr(prefix));
  });
  std::multimap<std::string, std::string> guests_away;
  for (const std::string& key : guests) {
    if (!all.at(key).has_vm()) continue;
    const records::Vm& guest = all.at(key).vm();
    if (held->contains(guest.host())) continue;  // no cell is going to say that it has arrived
    guests_away.emplace(guest.spec().vm(), guest.host());
    guests_away.emplace(wire::name_of(guest.spec()), guest.host());
  }
  const auto homeless = untaken(store, cell, listed, away);
  if (!homeless) return fail(homeless.error());
  std::map<std::string, std::string> racks;
  for (const std::string& host : *homeless) racks[host] = all.at("host/" + host).host().rack();
  return SoundRecords{std::move(*entries),  std::move(away),       std::move(guests_away),
                      std::move(*arrivals), std::move(bound_away), std::move(racks)};
}

}  // namespace ferry::controller
