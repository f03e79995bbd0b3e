#include "fleet/inventory.h"

#include <fmt/format.h>

#include <algorithm>

namespace ferry::fleet {
namespace {

template <typename Id, typename Item>
Item& find_or_add(Table<Id, Item>& table, const std::string& name) {
  auto& [id, item] = *table.try_emplace(Id(name)).first;
  item.name = id.value;
  return item;
}

void move_to(Host& host, Vm& vm) {
  if (vm.host) vm.host->vms.erase(vm);
  vm.host = &host;
  host.vms.insert(vm);
}

// The guests that a host has been promised, and does not list yet.
template <typename Visit>
void for_each_expected(const Host& host, Visit visit) {
  for (const Migration* migration : host.migrations) {
    if (migration->destination.host == &host && !migration->destination.seen) {
      visit(migration->spec().vm());
    }
  }
  for (const Vm* vm : host.vms) {
    if (vm->record.life() == Life::CREATING && !vm->copy_on(host)) visit(vm->record.spec());
  }
}

}  // namespace

const Copy* Vm::copy_on(const Host& host) const {
  const auto copy = std::ranges::find(copies, &host, &Copy::host);
  return copy == copies.end() ? nullptr : &*copy;
}

const Copy* Vm::copy_on(const Host& host, uint64_t generation) const {
  for (const Copy& copy : copies) {
    if (copy.host == &host && copy.generation == generation) return &copy;
  }
  return nullptr;
}

Inventory::Inventory(Reign new_reign, Settings chosen, const std::vector<records::Record>& records)
    : reign(std::move(new_reign)), settings(chosen), now(reign.start) {
  for (const records::Record& record : records) {
    if (record.has_host()) {
      Host& loaded = host(record.host().name());
      loaded.record = record.host();
      loaded.in_store = true;
    } else if (record.has_vm()) {
      Vm& loaded = find_or_add(vms, record.vm().spec().vm());
      loaded.record = record.vm();
      vms_by_label[loaded.label()].insert(loaded);
      move_to(host(record.vm().host()), loaded);
    } else if (record.has_job()) {
      jobs[JobId(record.job().view().id())].record = record.job();
    }
  }
  for (const records::Record& record : records) {
    if (!record.has_migration() || migrations.contains(record.migration().spec().id())) continue;
    Migration& migration = find_or_add(migrations, record.migration().spec().id());
    migration.record = record.migration();
    link(migration);
  }
  std::ranges::sort(history);
}

// Names sort by age, and the random part keeps an emptied store from using one again.
std::string Inventory::random_name(std::string_view prefix) {
  return fmt::format("{}-{:08x}{:010x}", prefix, static_cast<uint32_t>(unix_time()),
                     reign.random() & 0xff'ffff'ffff);
}

Host& Inventory::host(const std::string& name) {
  const auto [entry, added] = hosts.try_emplace(HostId(name));
  if (added) {
    entry->second.record.set_name(name);
    entry->second.heard_at = now;
    census_done = false;
  }
  return entry->second;
}

bool Inventory::reachable(const Host& host) const {
  return host.heard() && !host.dead() && silence(host) < settings.silence_limit;
}

bool Inventory::steady(const Host& host) const {
  return reachable(host) && host.connected && host.as_of >= host.believe_from &&
         silence(host) < settings.quiet_limit &&
         (host.heard_at >= host.unsteady_until || hard_of_hearing);
}

uint64_t Inventory::used_pages(const Host& host) const {
  uint64_t pages = host.listed_pages;
  for_each_expected(host, [&](const wire::VmSpec& spec) { pages += spec.pages(); });
  return pages;
}

std::vector<Label> Inventory::labels(const Host& host) const {
  std::vector<Label> labels = host.listed_labels;
  for_each_expected(host, [&](const wire::VmSpec& spec) {
    if (!spec.anti_affinity().empty()) labels.push_back(label_of(spec.anti_affinity()));
  });
  return labels;
}

bool Inventory::takes_guests(const Host& host) const {
  const records::Host& record = host.record;
  if (host.dead() || record.quarantined() || record.cordoned() || record.evacuated()) return false;
  if (hosts_are_listed && !host.listed) return false;
  if (host.report.cordoned() || host.report.safe_to_reboot()) return false;
  return !job_of(host) || record.phase() == Phase::WAITING || record.phase() == Phase::DONE;
}

const Job* Inventory::job_of(const Host& host) const {
  const Job* job = find(jobs, host.record.job());
  return job && job->active() ? job : nullptr;
}

// A move that a forgotten job began counts for the job that took its place.
const Job* Inventory::job_of(const Migration& migration) const {
  const Job* job = find(jobs, migration.spec().job());
  if (job) return job->active() ? job : nullptr;
  return job_of(*migration.source.host);
}

Job* Inventory::job_of(const Host& host) {
  return const_cast<Job*>(std::as_const(*this).job_of(host));
}

Job* Inventory::job_of(const Migration& migration) {
  return const_cast<Job*>(std::as_const(*this).job_of(migration));
}

Vm* Inventory::find_vm(const Host& host, std::string_view name) {
  Vm* own = host.vms.find(name);
  return own ? own : find(vms, name);
}

Migration* Inventory::find_migration(const Host& host, std::string_view name) {
  Migration* own = host.migrations.find(name);
  return own ? own : find(migrations, name);
}

Members<Vm> Inventory::vms_called(std::string_view id_or_name) const {
  const Vm* vm = find(vms, id_or_name);
  const Members<Vm>* named = find(vms_by_label, id_or_name);
  Members<Vm> found = named ? *named : Members<Vm>();
  if (vm && vm->label() != id_or_name) {
    found = {};
    found.insert(const_cast<Vm&>(*vm));
  }
  return found;
}

Vm& Inventory::add_vm(const wire::VmSpec& spec) {
  Vm& vm = find_or_add(vms, spec.vm());
  *vm.record.mutable_spec() = spec;
  vms_by_label[vm.label()].insert(vm);
  save(vm);
  return vm;
}

void Inventory::place(Vm& vm, Host& to, uint64_t incarnation, uint64_t generation) {
  move_to(to, vm);
  vm.record.set_host(to.record.name());
  vm.record.set_incarnation(incarnation);
  if (generation != vm.record.generation()) vm.arrived_by.clear();
  vm.record.set_generation(generation);
  vm.placed_at = vm.copy_on(to, generation) ? 0 : ask(to);
  save(vm);
}

void Inventory::erase(Vm& vm) {
  save(vm);
  vm.host->vms.erase(vm);
  vms_by_label.at(vm.label()).erase(vm);
  if (vms_by_label.at(vm.label()).empty()) vms_by_label.erase(vm.label());
  vms.erase(vm.id());
}

Migration& Inventory::add_migration(const wire::MigrationSpec& spec) {
  Migration& migration = find_or_add(migrations, spec.id());
  *migration.record.mutable_spec() = spec;
  api::Migration& view = *migration.record.mutable_view();
  view.set_id(spec.id());
  view.set_cell(reign.cell.value);
  view.set_job(spec.job());
  view.set_vm(wire::name_of(spec.vm()));
  view.set_vm_uid(spec.vm().vm());
  view.set_memory_mib(to_mib(spec.vm().pages()));
  view.set_source(spec.source());
  view.set_destination(spec.destination());
  view.set_mode(spec.mode() == wire::WARM ? api::warm : api::postcopy);
  view.set_pages_missing(0);
  view.set_started_at(unix_time());
  link(migration);
  save(migration);
  return migration;
}

void Inventory::link(Migration& migration) {
  const wire::MigrationSpec& spec = migration.spec();
  migration.source.host = &host(spec.source());
  migration.destination.host = &host(spec.destination());
  migration.last_healthy_at = now;
  if (migration.ended()) return remember(migration);

  if (!vms.contains(migration.vm())) {
    place(add_vm(spec.vm()), *migration.source.host, spec.source_incarnation(), spec.generation());
  }
  vms.at(migration.vm()).migrations.insert(migration.id());
  migration.source.host->migrations.insert(migration);
  migration.destination.host->migrations.insert(migration);
  in_flight.insert(migration);
}

void Inventory::unlink(Migration& migration) {
  if (Vm* vm = find(vms, migration.vm())) vm->migrations.erase(migration.id());
  migration.source.host->migrations.erase(migration);
  migration.destination.host->migrations.erase(migration);
  in_flight.erase(migration);
  save(migration);
}

void Inventory::remember(const Migration& ended) {
  history.push_back(ended.id());
  ++endings[ended.view().state()];
}

void Inventory::retire(Migration& migration) {
  unlink(migration);
  remember(migration);
}

void Inventory::reopen(Migration& migration) {
  std::erase(history, migration.id());
  --endings[api::Migration::lost];
  link(migration);
  save(migration);
}

void Inventory::erase(Migration& migration) {
  unlink(migration);
  migrations.erase(migration.id());
}

void Inventory::forget_oldest_migration() {
  --endings[migrations.at(history.front()).view().state()];
  unsaved_migrations.insert(history.front());
  migrations.erase(history.front());
  history.pop_front();
}

void Inventory::save(const Host& host) {
  unsaved_hosts.insert(host.id());
  review_orders(host);
  changed = true;
}

void Inventory::save(const Vm& vm) {
  unsaved_vms.insert(vm.id());
  changed = true;
}

void Inventory::save(const Migration& migration) {
  unsaved_migrations.insert(migration.id());
  changed = true;
}

void Inventory::save(const Job& job) {
  unsaved_jobs.insert(job.id());
  changed = true;
}

Stamp Inventory::ask(Host& host) {
  host.must_echo = true;
  review_orders(host);
  return stamp;
}

api::Event& Inventory::announce(std::string_view kind, std::string_view state,
                                std::string message) {
  api::Event& event = outbox.events.emplace_back();
  event.set_time(unix_time());
  event.set_kind(std::string(kind));
  event.set_state(std::string(state));
  event.set_message(std::move(message));
  event.set_cell(reign.cell.value);
  return event;
}

}  // namespace ferry::fleet
