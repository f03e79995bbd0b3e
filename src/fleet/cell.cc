#include "fleet/cell.h"

#include "base/check.h"
#include "fleet/adoption.h"
#include "fleet/census.h"
#include "fleet/commands.h"
#include "fleet/dispatch.h"
#include "fleet/inventory.h"
#include "fleet/jobs.h"
#include "fleet/orders.h"
#include "fleet/views.h"
#include "fleet/watch.h"

namespace ferry::fleet {
namespace {

constexpr Duration kWatchInterval = 100ms;
// With nothing changed the planner still runs, this many times less often, to see flows ending.
constexpr int kIdlePlanFactor = 3;
// A plan costs time in proportion to the hosts and guests, so a large cell plans less often.
constexpr int64_t kSizeForEachInterval = 200;
// A longer gap between inputs means that we were frozen ourselves.
constexpr Duration kOwnStall = 1s;
constexpr size_t kUsualPage = 512;

template <typename Id, typename Item, typename Fill>
void gather(std::vector<Write>& writes, std::string_view folder, std::set<Id>& unsaved,
            const Table<Id, Item>& items, Fill fill) {
  for (const Id& id : std::exchange(unsaved, {})) {
    Write& write = writes.emplace_back(Write{std::string(folder) + id.value});
    if (const Item* item = find(items, id)) *fill(write.record.emplace()) = item->record;
  }
}

// In an order that is safe to cut short: guests before the migrations and jobs that name them, and
// a job's hosts before the job.
std::vector<Write> gather_writes(Inventory& inventory) {
  using records::Record;
  std::vector<Write> writes;
  gather(writes, "host/", inventory.unsaved_hosts, inventory.hosts,
         [](Record& record) { return record.mutable_host(); });
  gather(writes, "vm/", inventory.unsaved_vms, inventory.vms,
         [](Record& record) { return record.mutable_vm(); });
  gather(writes, "migration/", inventory.unsaved_migrations, inventory.migrations,
         [](Record& record) { return record.mutable_migration(); });
  gather(writes, "job/", inventory.unsaved_jobs, inventory.jobs,
         [](Record& record) { return record.mutable_job(); });
  return writes;
}

template <typename Item>
void append(std::vector<Item>& to, std::vector<Item>& from) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

void let_go(Effects& held, Effects& effects) {
  append(effects.orders, held.orders);
  append(effects.replies, held.replies);
  append(effects.patches, held.patches);
  append(effects.events, held.events);
}

// Returns whether the list wants more.
template <typename Item, typename View>
bool offer(const Inventory& inventory, const Query& query, std::string_view name, const Item& item,
           std::vector<View>& views) {
  if (views.size() >= query.limit || !query.spans(name)) return false;
  if (!matches(inventory, query, item)) return true;
  if (query.names_only) {
    views.emplace_back().set_id(std::string(name));
  } else {
    views.push_back(view_of(inventory, item));
  }
  return true;
}

template <typename Id, typename Item>
auto list(const Inventory& inventory, const Table<Id, Item>& items, const Query& query) {
  std::vector<decltype(view_of(inventory, std::declval<Item>()))> views;
  views.reserve(std::min({query.limit, items.size(), kUsualPage}));
  for (auto entry = items.upper_bound(query.after); entry != items.end(); ++entry) {
    if (!offer(inventory, query, entry->first.value, entry->second, views)) break;
  }
  return views;
}

template <typename Item, typename... Options>
auto show(const Inventory& inventory, const Item* item, Options... options) {
  return item ? std::optional(view_of(inventory, *item, options...)) : std::nullopt;
}

}  // namespace

struct Cell::Parts {
  Inventory inventory;
  Effects held;  // until the writes that are out have been applied
  bool writing = false;
  Time watched_at;
  Time planned_at;

  Inventory& at(Time now) {
    const Duration gap = now - inventory.now;
    if (gap > kOwnStall) {
      for (auto& [id, host] : inventory.hosts) host.heard_at += gap;
      for (Migration* migration : inventory.in_flight) migration->last_healthy_at += gap;
    }
    inventory.now = std::max(inventory.now, now);
    return inventory;
  }

  void run_timers() {
    const Time now = inventory.now;
    if (!inventory.ready || now - watched_at >= kWatchInterval) {
      watched_at = now;
      keep_watch(inventory);
    }
    const auto size = static_cast<int64_t>(inventory.hosts.size() + inventory.vms.size());
    const Duration interval = inventory.settings.plan_interval * (1 + size / kSizeForEachInterval) *
                              (inventory.changed ? 1 : kIdlePlanFactor);
    if (inventory.ready && now - planned_at >= interval) {
      planned_at = now;
      inventory.changed = false;
      dispatch(inventory);
    }
  }
};

Cell::Cell(Reign reign, Settings settings, const std::vector<records::Record>& records)
    : parts_(new Parts{Inventory(std::move(reign), settings, records)}) {}

Cell::~Cell() = default;

void Cell::handle_connected(const HostId& id, Time now) {
  Inventory& inventory = parts_->at(now);
  if (Host* host = find(inventory.hosts, id)) {
    host->connected = true;
    host->believe_from = inventory.ask(*host);
  }
}

void Cell::handle_disconnected(const HostId& id, Time now) {
  if (Host* host = find(parts_->at(now).hosts, id)) host->connected = false;
}

void Cell::handle_report(wire::Report report, Time now) {
  absorb_report(parts_->at(now), std::move(report));
}

void Cell::handle_command(CommandId id, const api::Command& command, Time now) {
  Inventory& inventory = parts_->at(now);
  inventory.outbox.replies.emplace_back(id, carry_out(inventory, command));
}

void Cell::handle_written() {
  FERRY_CHECK(parts_->writing);
  parts_->writing = false;
  parts_->inventory.recorded_batch = parts_->inventory.batch - 1;
}

void Cell::handle_probe(const Probe& probe, Power power, Time now) {
  absorb_probe(parts_->at(now), probe, power);
}

bool Cell::confirm_patch(const Patch& patch, Time now) {
  Inventory& inventory = parts_->at(now);
  Host& host = inventory.hosts.at(patch.host);
  const api::Host view = view_of(inventory, host);
  host.patch_asked = view.state() == api::patching && view.safe_to_reboot() && !host.patch_done &&
                     view.incarnation() == patch.incarnation.value &&
                     host.record.job() == patch.job.value;
  return host.patch_asked;
}

void Cell::handle_patched(const Patch& patch, const std::string& failure, Time now) {
  Inventory& inventory = parts_->at(now);
  Host* host = find(inventory.hosts, patch.host);
  if (host && inventory.job_of(*host) && host->record.job() == patch.job.value &&
      host->record.phase() == Phase::PATCHING) {
    note_patch(inventory, *host, failure);
  }
}

// Whatever was decided goes out only once everything decided with it, or before it, is recorded.
Effects Cell::poll(Time now) {
  Inventory& inventory = parts_->at(now);
  Effects effects;
  effects.superseded_by = inventory.outbox.superseded_by;
  if (effects.superseded_by) return effects;

  parts_->run_timers();
  append(effects.probes, inventory.outbox.probes);
  if (parts_->writing) return effects;

  let_go(parts_->held, effects);
  issue_orders(inventory);
  effects.writes = gather_writes(inventory);
  parts_->writing = !effects.writes.empty();
  if (parts_->writing) ++inventory.batch;
  let_go(inventory.outbox, parts_->writing ? parts_->held : effects);
  return effects;
}

void Cell::set_hosts(const std::vector<ListedHost>& hosts) { list_hosts(parts_->inventory, hosts); }

void Cell::set_max_in_flight(uint32_t share) { parts_->inventory.settings.max_in_flight = share; }

bool Cell::ready() const { return parts_->inventory.ready; }

api::CellStatus Cell::status() const { return status_of(parts_->inventory); }

std::optional<api::Host> Cell::host(const HostId& name) const {
  return show(parts_->inventory, find(parts_->inventory.hosts, name));
}

std::optional<api::Vm> Cell::vm(const VmId& id_or_name) const {
  const Members<Vm> found = parts_->inventory.vms_called(id_or_name.value);
  return show<Vm>(parts_->inventory, found.size() == 1 ? *found.begin() : nullptr);
}

std::optional<api::Migration> Cell::migration(const MigrationId& id) const {
  return show(parts_->inventory, find(parts_->inventory.migrations, id), /*in_full=*/true);
}

std::optional<api::Job> Cell::job(const JobId& id, const Query& waiting) const {
  return show(parts_->inventory, find(parts_->inventory.jobs, id), waiting);
}

std::vector<api::Host> Cell::hosts(const Query& query) const {
  return list(parts_->inventory, parts_->inventory.hosts, query);
}

std::vector<api::Vm> Cell::vms(const Query& query) const {
  const Inventory& inventory = parts_->inventory;
  Query unlimited = query;
  unlimited.limit = SIZE_MAX;
  std::vector<api::Vm> views;
  if (!query.vm.empty()) {
    for (const Vm* vm : inventory.vms_called(query.vm)) {
      offer(inventory, unlimited, vm->label(), *vm, views);
    }
    return views;
  }
  for (auto entry = inventory.vms_by_label.upper_bound(query.after);
       entry != inventory.vms_by_label.end(); ++entry) {
    const auto& [name, vms] = *entry;
    if (views.size() >= query.limit || !query.spans(name)) break;
    for (const Vm* vm : vms) offer(inventory, unlimited, name, *vm, views);
  }
  return views;
}

std::vector<api::Migration> Cell::migrations(const Query& query) const {
  const Inventory& inventory = parts_->inventory;
  if (!query.active) return list(inventory, inventory.migrations, query);
  std::vector<api::Migration> views;
  for (const Migration* migration : inventory.in_flight) {
    if (migration->name <= query.after) continue;
    if (!offer(inventory, query, migration->name, *migration, views)) break;
  }
  return views;
}

std::vector<api::Job> Cell::jobs(const Query& query) const {
  return list(parts_->inventory, parts_->inventory.jobs, query);
}

}  // namespace ferry::fleet
