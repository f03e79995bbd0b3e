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

// In an order that leaves nothing to bring a guest back, however few of them are written.
Changes forget_departed_hosts(Records& all, const CellId& cell, const HostsFile& listed) {
  const auto has_left = [&](const std::string& host) { return listed.is_elsewhere(host, cell); };
  Changes changes;
  for (const auto& [key, record] : all) {
    if (record.has_host() && has_left(record.host().name())) tell_job(all, record.host(), changes);
  }
  for (const auto& [key, record] : all) {
    if (!record.has_migration() || record.migration().view().state() >= api::Migration::completed)
      continue;
    const wire::MigrationSpec& move = record.migration().spec();
    const auto guest = all.find("vm/" + move.vm().vm());
    if (has_left(guest == all.end() ? move.source() : guest->second.vm().host()))
      changes.push_back({key});
  }
  for (const auto& [key, record] : all) {
    if (record.has_vm() && has_left(record.vm().host())) changes.push_back({key});
  }
  for (const auto& [key, record] : all) {
    if (!record.has_host() || !has_left(record.host().name())) continue;
    log_warning("host_left_cell", {{"host", record.host().name()}, {"cell", cell}});
    changes.push_back({key});
  }
  return changes;
}

}  // namespace

Result<std::vector<store::Entry>> load_sound_records(store::CellRecords& records,
                                                     const CellId& cell, const HostsFile& listed) {
  Result<std::vector<store::Entry>> entries = records.load();
  if (!entries) return entries;
  const size_t prefix = store::keys::records(cell).size();
  Records all;
  Changes changes;
  for (const store::Entry& entry : *entries) {
    const std::string key = entry.key.substr(prefix);
    records::Record record;
    if (!is_record(key) || !record.ParseFromString(entry.value)) continue;
    if (fleet::mend_record(record)) changes.push_back({key, record.SerializeAsString()});
    all[key] = std::move(record);
  }
  std::ranges::move(forget_departed_hosts(all, cell, listed), std::back_inserter(changes));
  if (changes.empty()) return entries;
  if (const Result<> applied = records.apply(changes); !applied) return fail(applied.error());
  return records.load();
}

}  // namespace ferry::controller
