#include "programs/controller/cells/arrivals.h"

#include <algorithm>

#include "core/fleet/jobs/doubts.h"
#include "core/fleet/model/host_record.h"
#include "core/fleet/observe/door.h"
#include "io/store/keys.h"
#include "programs/controller/cells/notes.h"

namespace ferry::controller {
namespace {

// Another cell's record of one of our hosts.
struct Stay {
  CellId cell;
  records::Host record;
  store::Revision written_at;
};
using Stays = std::map<std::string, std::vector<Stay>>;  // by host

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

Result<Stays> stays_elsewhere(store::Client& store, const CellId& cell,
                              const std::set<std::string>& hosts) {
  Stays stays;
  if (hosts.empty()) return stays;
  const auto cells = other_cells_ever(store, cell);
  if (!cells) return fail(cells.error());
  for (const CellId& other : *cells) {
    const auto entries = store.list(store::Keys::under(store::keys::records(other) + "host/"));
    if (!entries) return fail(entries.error());
    for (const store::Entry& entry : *entries) {
      records::Record record;
      if (!record.ParseFromString(entry.value) || !hosts.contains(record.host().name())) continue;
      stays[record.host().name()].push_back({other, record.host(), entry.written_at});
    }
  }
  return stays;
}

Result<> finish_for_merged_cells(store::Client& store, const CellId& cell, const HostsFile& listed,
                                 const std::set<CellId>& led) {
  const auto cells = other_cells_ever(store, cell);
  if (!cells) return fail(cells.error());
  for (const CellId& other : *cells) {
    if (listed.cells.contains(other) || led.contains(other)) continue;
    if (auto finished = store::CellRecords::finish_for(store, other); !finished) return finished;
  }
  return {};
}

std::string release_of(const Stay& stay) {
  return controller::release_of(stay.cell, stay.record.name());
}

// The revision of that cell's record when this one last took it over; zero if it never did.
int64_t taken_at(const records::Host& host, const CellId& from) {
  const auto taken = host.taken_from().find(from.value);
  return taken == host.taken_from().end() ? 0 : taken->second;
}

bool has_taken(const records::Host& host, const Stay& stay) {
  return taken_at(host, stay.cell) == stay.written_at;
}

// A clone is told by these, and the host may have been mended in the other cell.
void take_over_machine(const records::Host& from, records::Host& to) {
  if (from.incarnation() == 0 || from.incarnation() == to.incarnation()) return;
  to.set_address(from.address());
  to.set_mac_address(from.mac_address());
  to.set_board(from.board());
}

// Adds what an operator has said of the guest in another cell.
void take_over(const records::Vm& from, records::Vm& to) {
  to.set_deletion_asked(from.deletion_asked() || to.deletion_asked());
  if (from.relabelled_at() <= to.relabelled_at()) return;
  to.set_relabelled_at(from.relabelled_at());
  *to.mutable_spec()->mutable_labels() = from.spec().labels();
}

struct Guests {
  std::vector<records::Vm> all;
  std::set<std::string> moving;
};

Result<Guests> guests_in(store::Client& store, const CellId& cell) {
  Guests guests;
  for (const char* kind : {"vm/", "migration/"}) {
    const auto entries = store.list(store::Keys::under(store::keys::records(cell) + kind));
    if (!entries) return fail(entries.error());
    for (const store::Entry& entry : *entries) {
      records::Record record;
      if (!record.ParseFromString(entry.value)) continue;
      fleet::mend_record(record);
      if (record.has_vm()) guests.all.push_back(record.vm());
      if (record.has_migration() && record.migration().view().state() < api::Migration::completed)
        guests.moving.insert(record.migration().spec().vm().vm());
    }
  }
  return guests;
}

Result<std::vector<api::Job>> jobs_in(store::Client& store, const CellId& cell) {
  const auto entries = store.list(store::Keys::under(store::keys::records(cell) + "job/"));
  if (!entries) return fail(entries.error());
  std::vector<api::Job> jobs;
  for (const store::Entry& entry : *entries) {
    records::Record record;
    if (record.ParseFromString(entry.value)) jobs.push_back(record.job().view());
  }
  return jobs;
}

// A loss, or its retraction, leaves the generation as it was.
bool differ_on_a_loss(const records::Vm& one, const records::Vm& other) {
  const std::set lives{one.life(), other.life()};
  return one.generation() == other.generation() && one.host() == other.host() &&
         lives.contains(records::Vm::ALIVE) && lives.contains(records::Vm::LOST);
}

// `cells` are all that have had the host, this one too. `is_return`: that cell has had it from ours
// since we last had it from that cell, so its verdicts are the later ones.
Result<> take_guests(store::Client& store, const std::string& host, const Guests& guests,
                     const std::vector<CellId>& cells, bool is_return, Records& all,
                     Changes& changes) {
  for (records::Vm theirs : guests.all) {
    if (theirs.host() != host) continue;
    // One that was moving or in dispute may be elsewhere, so only its host can say.
    bool is_there =
        !guests.moving.contains(theirs.spec().vm()) && theirs.life() != records::Vm::CONFLICT;
    for (const CellId& cell : cells) {
      const Result<bool> is_gone = has_left(store, cell, theirs);
      if (!is_gone) return fail(is_gone.error());
      is_there &= !*is_gone;
    }
    const std::string key = "vm/" + theirs.spec().vm();
    const bool is_known = all.contains(key) && all.at(key).has_vm();
    if (!is_known && !is_there) continue;
    records::Vm& ours = *all[key].mutable_vm();
    if (is_there && (!is_known || theirs.generation() > ours.generation() ||
                     (is_return && differ_on_a_loss(theirs, ours)))) {
      theirs.clear_moved_by();  // they are that cell's counts
      theirs.clear_counted_lost_by();
      ours.Swap(&theirs);
    }
    take_over(theirs, ours);
    changes.push_back({key, all[key].SerializeAsString()});
  }
  return {};
}

// Those of requests about the hosts or their guests, whose repeats will now come to this cell.
Result<> take_receipts(store::Client& store, const CellId& from, const std::set<std::string>& hosts,
                       const Records& all, Changes& changes) {
  const std::string prefix = store::keys::records(from);
  const auto entries = store.list(store::Keys::under(prefix + std::string(Notes::kKeys)));
  if (!entries) return fail(entries.error());
  const auto has_come = [&](const api::Host& host) { return hosts.contains(host.id()); };
  const auto has_come_along = [&](const api::Vm& vm) {
    return hosts.contains(vm.host()) || all.contains("vm/" + vm.uid());
  };
  for (const store::Entry& entry : *entries) {
    Note note;
    if (!note.ParseFromString(entry.value)) continue;
    if (std::ranges::any_of(note.receipt().hosts(), has_come) ||
        std::ranges::any_of(note.receipt().vms(), has_come_along)) {
      changes.push_back({entry.key.substr(prefix.size()), entry.value});
    }
  }
  return {};
}

}  // namespace

std::string release_of(const CellId& cell, const std::string& host) {
  return store::keys::records(cell) + kAway + host;
}

// A cell keeps its leader's key when it leaves the hosts file.
Result<std::set<CellId>> other_cells_ever(store::Client& store, const CellId& cell) {
  const auto leaders = store.list(store::Keys::under(store::keys::kLeaders));
  if (!leaders) return fail(leaders.error());
  std::set<CellId> cells;
  for (const store::Entry& one : *leaders)
    cells.emplace(one.key.substr(store::keys::kLeaders.size()));
  cells.erase(cell);
  return cells;
}

void drop_moves_of(const std::string& guest, Records& all, Changes& changes) {
  for (auto& [key, record] : all) {
    const records::Migration& move = record.migration();
    if (!record.has_migration() || move.spec().vm().vm() != guest ||
        move.view().state() >= api::Migration::completed) {
      continue;
    }
    // Its before-move command may have run.
    Note note;
    *note.mutable_owes_command() = move.view();
    changes.push_back({std::string(Notes::kKeys) + key, note.SerializeAsString()});
    changes.push_back({key});
    record.Clear();
  }
}

Result<> catch_up_with(store::Client& store, const CellId& other, const std::string& host,
                       Records& all, Changes& changes) {
  const auto theirs = read_from(store, other, "host/" + host);
  if (!theirs) return fail(theirs.error());
  if (!theirs->has_host()) return {};
  for (auto& [key, record] : all) {
    if (!record.has_vm() || record.vm().host() != host) continue;
    const Result<bool> is_gone = has_left(store, other, record.vm());
    if (!is_gone) return fail(is_gone.error());
    if (!*is_gone) {
      if (theirs->host().incarnation() == 0) continue;  // that cell never heard the host
      // Old deletions are forgotten, so like a backup's record it can't prove a loss.
      record.mutable_vm()->clear_store();
      changes.push_back({key, record.SerializeAsString()});
      continue;
    }
    // Its moves go first, as each would bring it back.
    drop_moves_of(record.vm().spec().vm(), all, changes);
    changes.push_back({key});
    record.Clear();
  }
  return {};
}

Result<Arrivals> welcome(store::Client& store, const CellId& cell, const HostsFile& listed,
                         const std::set<CellId>& led, Records& all, Changes& changes) {
  std::set<std::string> hosts;
  for (const auto& [host, home] : listed.homes) {
    if (home == cell) hosts.insert(host);
  }
  if (auto finished = finish_for_merged_cells(store, cell, listed, led); !finished) {
    return fail(finished.error());
  }
  const auto stays = stays_elsewhere(store, cell, hosts);
  if (!stays) return fail(stays.error());
  Arrivals arrivals;
  std::map<CellId, Guests> guests;
  std::map<CellId, std::vector<api::Job>> jobs;
  const auto read_guests = [&](const CellId& other) -> Result<> {
    if (guests.contains(other)) return {};
    Result<Guests> found = guests_in(store, other);
    if (!found) return fail(found.error());
    for (const records::Vm& guest : found->all) {
      if (listed.cells.contains(other) && guest.store() == store.store_id()) {
        arrivals.other_guests.insert(guest.spec().vm());
      }
    }
    guests[other] = std::move(*found);
    return {};
  };
  std::map<CellId, std::set<std::string>> newcomers;
  Changes of_hosts;
  for (const auto& [name, its_stays] : *stays) {
    arrivals.hosts.insert(name);
    records::Record& record = all["host/" + name];
    const records::Host before = record.host();
    records::Host& ours = *record.mutable_host();
    ours.set_name(name);
    std::vector<CellId> cells{cell};
    for (const Stay& stay : its_stays) cells.push_back(stay.cell);
    bool has_news = false;
    for (const Stay& stay : its_stays) {
      if (has_taken(before, stay)) continue;
      has_news = true;
      newcomers[stay.cell].insert(name);
      const auto came_after = [&](const Stay& later) { return has_taken(later.record, stay); };
      const bool is_superseded = std::ranges::any_of(its_stays, came_after);
      if (!is_superseded) fleet::take_over_holds(stay.record, ours);
      if (!is_superseded) take_over_machine(stay.record, ours);
      // The record must not have changed between our reading it and its release.
      const auto released = store.commit(
          store::Transaction()
              .if_written_at(store::keys::records(stay.cell) + "host/" + name, stay.written_at)
              .read({release_of(stay)}));
      if (!released) return fail(released.error());
      const bool is_return = taken_at(stay.record, cell) > taken_at(before, stay.cell);
      const bool exists = listed.cells.contains(stay.cell) || led.contains(stay.cell);
      if (exists && (!released->succeeded || released->entries.empty())) {
        arrivals.unreleased.insert(name);
        if (is_return) arrivals.unreturned.insert(name);
        arrivals.awaited_cells.insert(stay.cell);
        arrivals.awaited.push_back(release_of(stay));
        continue;
      }
      (*ours.mutable_taken_from())[stay.cell.value] = stay.written_at;
      if (is_superseded) continue;
      if (!jobs.contains(stay.cell)) {
        Result<std::vector<api::Job>> found = jobs_in(store, stay.cell);
        if (!found) return fail(found.error());
        jobs[stay.cell] = std::move(*found);
      }
      fleet::take_over_doubts(stay.record, jobs[stay.cell], ours);
      if (auto read = read_guests(stay.cell); !read) return fail(read.error());
      const Result<> taken =
          take_guests(store, name, guests[stay.cell], cells, is_return, all, changes);
      if (!taken) return fail(taken.error());
    }
    if (has_news) of_hosts.push_back({"host/" + name, record.SerializeAsString()});
  }
  for (const auto& [name, its_stays] : *stays) {
    for (const Stay& stay : its_stays) {
      if (auto read = read_guests(stay.cell); !read) return fail(read.error());
    }
  }
  for (const auto& [from, names] : newcomers) {
    if (auto taken = take_receipts(store, from, names, all, changes); !taken) {
      return fail(taken.error());
    }
  }
  // After their guests and receipts, in case the write is cut short.
  changes.insert(changes.end(), of_hosts.begin(), of_hosts.end());
  return arrivals;
}

bool is_only_in_backup(const records::Vm& guest, uint64_t store_id) {
  return guest.life() == records::Vm::LOST && guest.vanished() && guest.store() != store_id;
}

Result<std::set<std::string>> found_in(store::Client& store, const std::set<CellId>& cells,
                                       const std::vector<records::Vm>& guests) {
  std::set<std::string> found;
  for (const CellId& cell : cells) {
    for (size_t next = 0; next < guests.size();) {
      store::Transaction reads;
      std::map<std::string, uint64_t> generations;
      for (; next < guests.size() && generations.size() < store::Transaction::kMaxSteps / 2;
           ++next) {
        generations[guests[next].spec().vm()] = guests[next].generation();
        reads.read({store::keys::records(cell) + "vm/" + guests[next].spec().vm()});
      }
      const auto read = store.commit(reads);
      if (!read) return fail(read.error());
      for (const store::Entry& entry : read->entries) {
        records::Record record;
        if (!record.ParseFromString(entry.value)) continue;
        const records::Vm& theirs = record.vm();
        const auto ours = generations.find(theirs.spec().vm());
        if (ours != generations.end() && theirs.generation() > ours->second &&
            theirs.store() == store.store_id() && !theirs.vanished()) {
          found.insert(ours->first);
        }
      }
    }
  }
  return found;
}

Result<bool> are_both_ends_heard(store::Client& store, const CellId& cell,
                                 const std::set<CellId>& others, const BoundAway& move) {
  const auto source = read_from(store, cell, "host/" + move.source);
  if (!source) return fail(source.error());
  if (source->host().store() != store.store_id() && !source->host().declared_dead()) return false;
  for (const CellId& other : others) {
    const auto destination = read_from(store, other, "host/" + move.destination);
    if (!destination) return fail(destination.error());
    if (destination->has_host() && destination->host().store() == store.store_id()) return true;
  }
  return false;
}

Result<bool> is_any_known_elsewhere(store::Client& store, const CellId& cell,
                                    const std::set<std::string>& hosts) {
  const auto stays = stays_elsewhere(store, cell, hosts);
  if (!stays) return fail(stays.error());
  return !stays->empty();
}

Result<std::set<std::string>> held_elsewhere(store::Client& store, const CellId& cell,
                                             const HostsFile& listed,
                                             const std::set<std::string>& hosts) {
  const auto stays = stays_elsewhere(store, cell, hosts);
  if (!stays) return fail(stays.error());
  std::set<std::string> held;
  for (const auto& [name, its_stays] : *stays) {
    for (const Stay& stay : its_stays) {
      // Such a cell may have been only a slip in the file.
      if (!listed.cells.contains(stay.cell) && stay.record.incarnation() == 0) continue;
      const auto released = store.commit(store::Transaction().read({release_of(stay)}));
      if (!released) return fail(released.error());
      if (released->entries.empty()) held.insert(name);
    }
  }
  return held;
}

Result<std::set<std::string>> untaken(store::Client& store, const CellId& cell,
                                      const HostsFile& listed, std::set<std::string> hosts) {
  const auto held = held_elsewhere(store, cell, listed, hosts);
  if (!held) return fail(held.error());
  std::erase_if(hosts, [&](const std::string& host) { return held->contains(host); });
  return hosts;
}

Result<bool> is_any_released(store::Client& store, const std::vector<std::string>& awaited) {
  for (const std::string& key : awaited) {
    const auto found = store.commit(store::Transaction().read({key}));
    if (!found) return fail(found.error());
    if (!found->entries.empty()) return true;
  }
  return false;
}

}  // namespace ferry::controller
