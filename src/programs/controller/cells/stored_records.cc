#include "programs/controller/cells/stored_records.h"

#include <map>
#include <set>

#include "base/log.h"
#include "core/fleet/observe/door.h"
#include "io/store/keys.h"

namespace ferry::controller {
namespace {

using Records = std::map<std::string, records::Record>;  // by key
using Changes = std::vector<store::CellRecords::Change>;

const std::string kAway = "away/";  // HOST: the cell that a hosts file gave it to

bool is_record(std::string_view key) {
  return key.starts_with("host/") || key.starts_with("vm/") || key.starts_with("migration/") ||
         key.starts_with("job/");
}

// A job must not end as if it had done a host that was taken from it.
void tell_job(Records& all, const records::Host& host, Changes& changes) {
  const auto found = all.find("job/" + host.job());
  if (found == all.end() || host.phase() == records::Host::DONE) return;
  records::Job& job = *found->second.mutable_job();
  if (job.view().state() > api::Job::cancelling || !job.gave_up().empty()) return;
  job.set_gave_up(host.name() + " was given to another cell before its turn was over");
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

// An empty record, if that cell has none.
Result<records::Record> read_from(store::Client& store, const CellId& cell,
                                  const std::string& key) {
  const auto found = store.commit(store::Transaction().read({store::keys::records(cell) + key}));
  if (!found) return fail(found.error());
  records::Record record;
  if (!found->entries.empty() && !record.ParseFromString(found->entries[0].value)) record.Clear();
  return record;
}

// Whether that cell has deleted the guest, or moved it on. Its records may date from an earlier
// stay of the host, but those can show neither.
Result<bool> has_left(store::Client& store, const CellId& cell, const records::Vm& guest) {
  const auto theirs = read_from(store, cell, "vm/" + guest.spec().vm());
  if (!theirs) return fail(theirs.error());
  if (theirs->has_vm()) {
    return theirs->vm().generation() > guest.generation() && theirs->vm().host() != guest.host();
  }
  const auto deletion = read_from(store, cell, "deletion/" + guest.spec().vm());
  if (!deletion) return fail(deletion.error());
  return deletion->has_deletion();
}

// Brings the records of a returning host's guests into line with what that cell has done to them.
Result<> catch_up_with(store::Client& store, const CellId& cell, const std::string& host,
                       Records& all, Changes& changes) {
  const auto theirs = read_from(store, cell, "host/" + host);
  if (!theirs) return fail(theirs.error());
  if (theirs->host().incarnation() == 0) return {};  // a command writes a record too
  for (auto& [key, record] : all) {
    if (!record.has_vm() || record.vm().host() != host) continue;
    const Result<bool> is_gone = has_left(store, cell, record.vm());
    if (!is_gone) return fail(is_gone.error());
    if (!*is_gone) {
      // Old deletions are forgotten, so like a backup's record it can't prove a loss.
      record.mutable_vm()->clear_store();
      changes.push_back({key, record.SerializeAsString()});
      continue;
    }
    // Its moves go first, as each would bring it back.
    for (const auto& [move_key, move] : all) {
      if (move.migration().spec().vm().vm() == record.vm().spec().vm() &&
          move.migration().view().state() < api::Migration::completed) {
        changes.push_back({move_key});
      }
    }
    changes.push_back({key});
    record.Clear();
  }
  return {};
}

bool is_closed(const records::Host& host) {
  return host.cordoned() || host.evacuated() || host.quarantined();
}

// Adds what keeps the host closed in another cell, unless that stay was earlier.
void take_over(const records::Host& from, records::Host& to) {
  if (from.stay() < to.stay()) return;
  to.set_stay(from.stay());
  if (from.cordoned()) to.set_cordon_reason(from.cordon_reason());
  to.set_cordoned(from.cordoned() || to.cordoned());
  to.set_evacuated(from.evacuated() || to.evacuated());
  to.set_quarantined(from.quarantined() || to.quarantined());
  if (is_closed(from)) to.clear_reopening();
}

// For each of those hosts, the record of its latest stay in any other cell.
Result<std::map<std::string, records::Host>> stays_elsewhere(store::Client& store,
                                                             const CellId& cell,
                                                             const std::set<std::string>& hosts) {
  std::map<std::string, records::Host> latest;
  if (hosts.empty()) return latest;
  // A cell keeps this key when it leaves the hosts file.
  const auto cells = store.list(store::Keys::under(store::keys::kLeaders));
  if (!cells) return fail(cells.error());
  for (const store::Entry& leader : *cells) {
    const CellId other(leader.key.substr(store::keys::kLeaders.size()));
    if (other == cell) continue;
    const auto entries = store.list(store::Keys::under(store::keys::records(other) + "host/"));
    if (!entries) return fail(entries.error());
    for (const store::Entry& entry : *entries) {
      records::Record record;
      if (!record.ParseFromString(entry.value) || !hosts.contains(record.host().name())) continue;
      records::Host& kept = latest[record.host().name()];
      if (record.host().stay() > kept.stay()) kept = record.host();
      take_over(record.host(), kept);
    }
  }
  return latest;
}

// A host that comes from another cell brings its cordon, or the lifting of it.
Result<> welcome(store::Client& store, const CellId& cell, const std::set<std::string>& hosts,
                 Records& all, Changes& changes) {
  const auto stays = stays_elsewhere(store, cell, hosts);
  if (!stays) return fail(stays.error());
  for (const auto& [name, theirs] : *stays) {
    const std::string key = "host/" + name;
    records::Host& ours = *all[key].mutable_host();
    ours.set_name(name);
    // While the controllers' files differ, this cell may get a cordon that the other never sees.
    if (theirs.stay() > ours.stay() && theirs.arrived_closed() && !is_closed(theirs)) {
      ours.clear_cordoned();
      ours.clear_cordon_reason();
      ours.clear_evacuated();
      ours.clear_quarantined();
    }
    take_over(theirs, ours);
    ours.set_arrived_closed(is_closed(ours));
    ours.set_stay(ours.stay() + 1);
    changes.push_back({key, all[key].SerializeAsString()});
  }
  return {};
}

}  // namespace

Result<bool> note_arrivals(store::Client& store, store::CellRecords& records, const CellId& cell,
                           const std::set<std::string>& hosts) {
  const auto stays = stays_elsewhere(store, cell, hosts);
  if (!stays) return fail(stays.error());
  Changes changes;
  for (const auto& [name, record] : *stays) changes.push_back({kAway + name, cell.value});
  if (const Result<> applied = records.apply(changes); !applied) return fail(applied.error());
  return !changes.empty();
}

Result<SoundRecords> load_sound_records(store::Client& store, store::CellRecords& records,
                                        const CellId& cell, const HostsFile& listed) {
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

  std::set<std::string> away;
  for (const auto& [key, record] : all) {
    const std::string& host = record.host().name();
    if (!record.has_host() || !listed.is_elsewhere(host, cell)) continue;
    away.insert(host);
    tell_job(all, record.host(), changes);
    if (were_away.erase(host) > 0) continue;
    log_warning("host_left_cell", {{"host", host}, {"cell", cell}});
    changes.push_back({kAway + host, listed.homes.at(host).value});
  }
  for (const auto& [host, home] : were_away) {
    std::set<CellId> others{home};
    for (const auto& [other, hosts] : listed.cells) others.insert(other);
    others.erase(cell);
    for (const CellId& other : others) {
      const Result<> caught_up = catch_up_with(store, other, host, all, changes);
      if (!caught_up) return fail(caught_up.error());
    }
  }
  std::set<std::string> arrivals;
  for (const auto& [host, home] : listed.homes) {
    if (home == cell && (were_away.contains(host) || !all.contains("host/" + host))) {
      arrivals.insert(host);
    }
  }
  if (auto welcomed = welcome(store, cell, arrivals, all, changes); !welcomed) {
    return fail(welcomed.error());
  }
  for (const auto& [host, home] : were_away) changes.push_back({kAway + host});

  if (!changes.empty()) {
    if (const Result<> applied = records.apply(changes); !applied) return fail(applied.error());
    entries = records.load();
    if (!entries) return fail(entries.error());
  }
  const std::vector<std::string> guests = guests_of(away, all);
  std::set<std::string> left_out(guests.begin(), guests.end());
  for (const std::string& host : away) {
    left_out.insert("host/" + host);
    left_out.insert(kAway + host);
  }
  std::erase_if(*entries, [&](const store::Entry& entry) {
    return left_out.contains(entry.key.substr(prefix));
  });
  return SoundRecords{std::move(*entries), std::move(away)};
}

}  // namespace ferry::controller
