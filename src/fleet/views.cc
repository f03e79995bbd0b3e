#include "fleet/views.h"

#include <fmt/format.h>

#include "fleet/concerns.h"
#include "fleet/evidence.h"
#include "fleet/jobs.h"

namespace ferry::fleet {
namespace {

bool is_rolled(const Inventory& inventory, const Host& host) {
  const Job* job = inventory.job_of(host);
  return job && job->is(api::JobRequest::rolling);
}

// In a rolling job this is the signal to patch, so it waits for the host's turn to be recorded.
bool is_safe_to_reboot(const Inventory& inventory, const Host& host) {
  if (!inventory.reachable(host) || !host.connected || !host.says_safe()) {
    return false;
  }
  return !is_rolled(inventory, host) ||
         (host.record.phase() >= Phase::PATCHING && inventory.recorded_batch >= host.phase_batch);
}

std::string reason_for(const Inventory& inventory, const Host& host, api::HostState state) {
  const records::Host& record = host.record;
  if (state == api::dead) {
    return record.declared_dead() ? "an operator declared it dead"
                                  : "the power probe says it is off";
  }
  if (host.doubted) return "it was declared dead to an earlier leader, but may be back; look again";
  if (state == api::unreachable) {
    return fmt::format("silent for {:.0f} s", to_seconds(inventory.silence(host)));
  }
  if (state == api::quarantined) {
    return "it came back after being called dead; look, then uncordon it";
  }
  if (inventory.hosts_are_listed && !host.listed) return "it is not in the controller's hosts file";
  if (record.cordoned() && !record.patch_failure().empty()) {
    return "its patch failed: " + record.patch_failure();
  }
  if (state == api::in_service) return inventory.steady(host) ? "" : "its link was down just now";
  if (state == api::patching || state == api::safe_to_reboot) return "";
  for (const wire::GuestReport& guest : host.report.guests()) {
    if (is_kept(guest.state())) {
      return "it keeps the image of " + wire::name_of(guest.spec()) +
             ", which is lost, until that is deleted";
    }
  }
  if (host.report.guests_size() == 0) return "";
  return fmt::format("guests that need it: {}", host.report.guests_size());
}

// What the host of its present copy says of its process.
const wire::GuestCondition& condition_of(const Vm& vm) {
  for (const wire::GuestReport& guest : vm.host->report.guests()) {
    if (guest.generation() == vm.record.generation() &&
        guest.spec().vm() == vm.record.spec().vm()) {
      return guest.condition();
    }
  }
  return wire::GuestCondition::default_instance();
}

bool admits(const std::string& wanted, std::string_view value) {
  return wanted.empty() || wanted == value;
}

// The state is worked out only if it is asked about.
bool admits_state(const Query& query, auto name_of_state) {
  return query.states.empty() || contains(query.states, std::string(name_of_state()));
}

bool admits(const Query& query, const Host& host) {
  return admits(query.host, host.record.name()) && admits(query.rack, host.record.rack());
}

// Only the destination measures a migration, so the figures stand still while it can't be heard.
double figures_age_s(const Inventory& inventory, const Migration& migration) {
  const Host& destination = *migration.destination.host;
  if (migration.ended() || inventory.reachable(destination)) return 0;
  const double since_start_s = inventory.unix_time() - migration.view().started_at();
  if (!destination.heard()) return since_start_s;  // the figures are the store's
  return std::min(since_start_s, to_seconds(inventory.silence(destination)));
}

// How long the guest may have waited beyond the stall that its destination has reported.
double unmeasured_stall_s(const Inventory& inventory, const Migration& migration) {
  if (migration.ended()) return 0;
  if (!migration.committed() && inventory.reachable(*migration.source.host)) return 0;
  // Between the source's commit and the destination's start, the guest runs nowhere.
  const auto& destination = migration.destination.listed;
  const bool started = destination && destination->committed();
  return std::max(figures_age_s(inventory, migration),
                  started ? 0 : migration.view().paused_for_s());
}

void count_flights(const Inventory& inventory, const Job& job, api::Job& view) {
  api::Job::Vms& vms = *view.mutable_vms();
  for (const Migration* migration : inventory.in_flight) {
    if (inventory.job_of(*migration) != &job) continue;
    const api::Migration& move = migration->view();
    const bool paused = move.state() == api::Migration::paused;
    const double size =
        move.bytes_total() > 0 ? move.bytes_total() : to_bytes(migration->spec().vm().pages());
    vms.set_moving(vms.moving() + 1);
    vms.set_paused(vms.paused() + paused);
    view.set_bytes_total(view.bytes_total() + size);
    view.set_bytes_done(view.bytes_done() + std::min(move.bytes_done(), size));
    view.set_stall_s(view.stall_s() + move.stall_s());
    view.set_stall_at_most_s(view.stall_at_most_s() + move.stall_s() +
                             unmeasured_stall_s(inventory, *migration));
    if (!paused && inventory.now - migration->progress_at < 2s) {
      view.set_bytes_per_s(view.bytes_per_s() + migration->bytes_per_s);
    }
  }
}

void list_waiting(std::vector<const Vm*> guests, const Query& page, api::Job& view) {
  std::erase_if(guests, [&](const Vm* vm) { return !page.spans(vm->label()); });
  if (guests.size() > page.limit) {
    std::ranges::nth_element(guests, guests.begin() + page.limit, {}, &Vm::label);
    guests.resize(page.limit);
  }
  for (const Vm* vm : guests) {
    api::Waiting& waiting = *view.add_waiting();
    waiting.set_vm(vm->label());
    if (page.names_only) continue;
    waiting.set_host(vm->record.host());
    waiting.set_fits_nowhere(cannot_fit(vm->wait));
    waiting.set_reason(
        fmt::format("{}{}{}", describe(vm->wait, vm->misfit),
                    vm->last_failure.empty() ? "" : "; its last move failed: ", vm->last_failure));
  }
}

template <typename State>
void write_counts(const std::map<State, uint32_t>& counts,
                  google::protobuf::Map<std::string, uint32_t>& by_name) {
  uint32_t total = 0;
  for (const auto& [state, count] : counts) {
    const auto* value = google::protobuf::GetEnumDescriptor<State>()->FindValueByNumber(state);
    if (count > 0) by_name[value ? value->name() : ""] = count;
    total += count;
  }
  by_name["total"] = total;
}

}  // namespace

api::HostState state_of(const Inventory& inventory, const Host& host) {
  const records::Host& record = host.record;
  if (record.declared_dead()) return host.doubted ? api::unreachable : api::dead;
  if (is_rolled(inventory, host) && record.phase() == Phase::PATCHING) return api::patching;
  if (host.proven_off) return api::dead;
  if (!inventory.reachable(host)) return api::unreachable;
  if (record.quarantined()) return api::quarantined;
  if (is_safe_to_reboot(inventory, host)) return api::safe_to_reboot;
  const bool begun = record.phase() != Phase::WAITING && record.phase() < Phase::DONE;
  if (inventory.job_of(host) && begun) return api::draining;
  return inventory.takes_guests(host) || host.lift_cordon ? api::in_service : api::cordoned;
}

api::Vm::State state_of(const Inventory& inventory, const Vm& vm) {
  if (has_vanished(inventory, vm)) return api::Vm::presumed_lost;
  switch (vm.record.life()) {
    case Life::CREATING:
      return api::Vm::creating;
    case Life::FAILED:
      return api::Vm::failed;
    case Life::LOST:
      return vm.record.shut_down() ? api::Vm::shut_down : api::Vm::lost;
    case Life::DELETING:
      return api::Vm::deleting;
    default:
      break;
  }
  // Or the next leader could say of a guest that was seen running that it was never created.
  if (inventory.recorded_batch < vm.born_batch) return api::Vm::creating;
  return state_if_alive(inventory, vm);
}

api::Vm::State state_if_alive(const Inventory& inventory, const Vm& vm) {
  if (!why_presumed_lost(inventory, vm).empty()) return api::Vm::presumed_lost;
  if (!vm.migrations.empty()) return api::Vm::migrating;
  const Host& host = *vm.host;
  const Copy* copy = vm.copy_on(host, vm.record.generation());
  if (copy == nullptr || !inventory.reachable(host)) return api::Vm::unknown;
  // The source's word that a move has completed can overtake the destination's report.
  const bool just_arrived =
      (copy->state == wire::GuestReport::SPLIT || copy->state == wire::GuestReport::INCOMING) &&
      vm.whole_generation >= vm.record.generation();
  const bool runs = copy->state == wire::GuestReport::RUNNING || just_arrived;
  if (!runs) return api::Vm::unknown;
  if (copy->trouble == wire::GuestCondition::STOPPED) return api::Vm::stopped;
  if (copy->trouble == wire::GuestCondition::UNRESPONSIVE) return api::Vm::unresponsive;
  return copy->trouble == wire::GuestCondition::SHUT_DOWN ? api::Vm::shut_down : api::Vm::running;
}

api::Host view_of(const Inventory& inventory, const Host& host) {
  const records::Host& record = host.record;
  const Job* job = find(inventory.jobs, record.job());
  api::Host view;
  view.set_id(record.name());
  view.set_rack(record.rack());
  view.set_cell(inventory.reign.cell.value);
  view.set_state(state_of(inventory, host));
  view.set_reachable(inventory.reachable(host));
  view.set_safe_to_reboot(is_safe_to_reboot(inventory, host));
  view.set_patched(job && job->is(api::JobRequest::rolling) && record.phase() == Phase::DONE);
  view.set_patch_level(host.report.patch_level());
  view.set_hypervisor(describe(host.report.hypervisor()));
  view.set_incarnation(record.incarnation());
  view.set_address(host.report.address());
  view.set_memory_mib(to_mib(record.memory_pages()));
  view.set_used_mib(to_mib(inventory.used_pages(host)));
  view.set_vms(host.report.guests_size());
  for (const Migration* migration : host.migrations) {
    const bool out = migration->source.host == &host;
    view.set_migrations_out(view.migrations_out() + out);
    view.set_migrations_in(view.migrations_in() + !out);
  }
  view.set_reason(reason_for(inventory, host, view.state()));
  return view;
}

api::Vm view_of(const Inventory& inventory, const Vm& vm) {
  const records::Vm& record = vm.record;
  api::Vm view;
  view.set_id(vm.label());
  view.set_uid(record.spec().vm());
  view.set_name_conflict(inventory.vms_by_label.at(vm.label()).size() > 1);
  view.set_cell(inventory.reign.cell.value);
  view.set_host(record.host());
  view.set_state(state_of(inventory, vm));
  view.set_generation(record.generation());
  view.set_memory_mib(to_mib(record.spec().pages()));
  view.set_vcpus(record.spec().vcpus());
  view.set_priority(record.spec().priority());
  view.set_anti_affinity(record.spec().anti_affinity());
  if (!vm.is_alive() && !record.lost_in().empty()) view.set_migration(*record.lost_in().rbegin());
  if (!vm.migrations.empty()) view.set_migration(vm.migrations.rbegin()->value);
  const wire::GuestCondition& condition = condition_of(vm);
  view.set_reason(condition.reason().empty() ? record.reason() : condition.reason());
  view.set_reboots(condition.reboots());
  if (record.spec().has_machine()) *view.mutable_machine() = record.spec().machine();
  if (view.state() == api::Vm::presumed_lost) view.set_reason(why_presumed_lost(inventory, vm));
  if (vm.verification) *view.mutable_verification() = *vm.verification;
  return view;
}

api::Migration view_of(const Inventory& inventory, const Migration& migration, bool in_full) {
  api::Migration view = migration.view();
  view.set_source_rack(migration.source.host->record.rack());
  view.set_destination_rack(migration.destination.host->record.rack());
  view.set_figures_age_s(figures_age_s(inventory, migration));
  view.set_stall_at_most_s(view.stall_s() + unmeasured_stall_s(inventory, migration));
  view.set_blocked_vcpus(view.blocked_vcpus());
  if (view.figures_age_s() > 0) view.clear_blocked_vcpus();
  if (!migration.ended()) {
    view.set_presumed_lost(!why_presumed_lost(inventory, inventory.vms.at(migration.vm())).empty());
    const Duration unheard = std::min(inventory.silence(*migration.source.host),
                                      inventory.silence(*migration.destination.host));
    if (unheard >= inventory.settings.silence_limit) {
      view.set_reason("neither host can be heard");
      if (migration.committed()) view.set_paused_for_s(view.paused_for_s() + to_seconds(unheard));
    } else if (!migration.committed() && !migration.released && migration.ours()) {
      view.set_reason("prepared ahead, to go when its links are free");
    }
  }
  if (!in_full) {
    view.clear_page_map();
    view.clear_missing_ranges();
  }
  return view;
}

api::Job view_of(const Inventory& inventory, const Job& job, const Query& waiting) {
  api::Job view = job.record.view();
  if (waiting.limit == 0) view.clear_waiting();
  view.set_stall_at_most_s(view.stall_s());
  if (!job.active()) return view;

  const std::vector<const Vm*> guests = waiting_guests(inventory, job);
  if (waiting.limit > 0) list_waiting(guests, waiting, view);
  if (waiting.names_only) return view;

  view.set_bytes_total(view.bytes_done());
  count_flights(inventory, job, view);
  api::Job::Vms& vms = *view.mutable_vms();
  vms.set_waiting(vms.waiting() + guests.size());
  for (const Vm* vm : guests) {
    view.set_bytes_total(view.bytes_total() + to_bytes(vm->record.spec().pages()));
  }
  vms.set_total(vms.waiting() + vms.moving() + vms.moved() + vms.lost());

  api::Job::Hosts& hosts = *view.mutable_hosts();
  for (const auto& [id, host] : inventory.hosts) {
    if (host.record.job() != view.id()) continue;
    hosts.set_total(hosts.total() + 1);
    hosts.set_done(hosts.done() + (host.record.phase() == Phase::DONE));
  }

  // A rolling job's pace is set by its patches too, so it is judged by its pace so far.
  const double elapsed_s = inventory.unix_time() - view.created_at();
  const bool by_average = job.is(api::JobRequest::rolling) && elapsed_s > 0;
  const double pace = by_average ? view.bytes_done() / elapsed_s : view.bytes_per_s();
  if (pace > 0) view.set_time_left_s((view.bytes_total() - view.bytes_done()) / pace);
  return view;
}

bool matches(const Inventory& inventory, const Query& query, const Host& host) {
  return admits(query, host) && admits(query.job, host.record.job()) &&
         admits_state(query, [&] { return api::HostState_Name(state_of(inventory, host)); });
}

bool matches(const Inventory& inventory, const Query& query, const Vm& vm) {
  return admits(query, *vm.host) &&
         admits_state(query, [&] { return api::Vm::State_Name(state_of(inventory, vm)); });
}

bool matches(const Inventory&, const Query& query, const Migration& migration) {
  const api::Migration& view = migration.view();
  return admits(query.job, view.job()) &&
         (admits(query.vm, view.vm()) || query.vm == view.vm_uid()) &&
         (admits(query, *migration.source.host) || admits(query, *migration.destination.host)) &&
         admits_state(query, [&] { return api::Migration::State_Name(view.state()); });
}

bool matches(const Inventory&, const Query& query, const Job& job) {
  return (job.active() || !query.active) &&
         admits_state(query, [&] { return api::Job::State_Name(job.state()); });
}

api::CellStatus status_of(const Inventory& inventory) {
  api::CellStatus status;
  status.set_id(inventory.reign.cell.value);
  status.set_term(inventory.reign.term.value);
  status.set_ready(inventory.ready);
  std::map<api::HostState, uint32_t> hosts;
  std::map<api::Vm::State, uint32_t> vms;
  std::map<api::Migration::State, uint32_t> migrations = inventory.endings;
  for (const auto& [id, host] : inventory.hosts) {
    ++hosts[state_of(inventory, host)];
    for (const Vm* vm : host.vms) ++vms[state_of(inventory, *vm)];
    for (const wire::GuestReport& guest : host.report.guests()) {
      const wire::GuestCondition& condition = guest.condition();
      if (condition.trouble() == condition.NONE || condition.trouble() == condition.SHUT_DOWN)
        continue;
      add_concern(
          status, api::Concern::guest_disobeys, guest.spec().vm(),
          fmt::format("{} on {}: {}", wire::name_of(guest.spec()), id.value, condition.reason()));
    }
    if (!host.refused.empty()) add_concern(status, api::Concern::false_report, id.value);
  }
  for (const auto& [name, named] : inventory.vms_by_label) {
    if (named.size() == 1) continue;
    for (const Vm* vm : named) {
      add_concern(status, api::Concern::name_conflict, vm->name,
                  fmt::format("{} guests are called {}", named.size(), name));
    }
  }
  for (const Migration* migration : inventory.in_flight) ++migrations[migration->view().state()];
  write_counts(hosts, *status.mutable_hosts());
  write_counts(vms, *status.mutable_vms());
  write_counts(migrations, *status.mutable_migrations());
  return status;
}

}  // namespace ferry::fleet
