#include "core/fleet/views.h"

#include <fmt/format.h>

#include <cmath>

#include "core/fleet/concerns.h"
#include "core/fleet/job_views.h"
#include "core/fleet/reconciler.h"
#include "core/fleet/routes.h"

namespace ferry::fleet {
namespace {

// Go by the destination's report, while it can be heard.
const wire::MigrationReport* freshest_report(const Migration& migration) {
  const Progress& progress = *migration.progress;
  if (progress.destination && migration.destination->status->reachable) return progress.destination;
  return migration.source->status->reachable ? progress.source : nullptr;
}

bool is_on_fallback(const Host& host) {
  return host.report->over_fallback() && host.status->reachable;
}

// Only the destination measures a migration, so the figures stand still while it can't be heard.
double figures_age_s(const Model& model, const Migration& migration) {
  const Host& destination = *migration.destination;
  if (migration.status->ended() || destination.status->reachable) return 0;
  const double since_start_s = model.unix_time() - migration.progress->figures.started_at();
  if (destination.status->as_of == 0) return since_start_s;  // the figures are the store's
  // Rounded up, since the last report was already of some age when it was read.
  return std::min(since_start_s, std::ceil(to_seconds(model.silence(destination))));
}

// How long the guest may have waited beyond the stall that its destination has reported.
double unmeasured_stall_s(const Model& model, const Migration& migration) {
  if (migration.status->ended()) return 0;
  if (!migration.status->committed && migration.source->status->reachable) return 0;
  // Between the source's commit and the destination's start, the guest runs nowhere.
  const Progress& progress = *migration.progress;
  const bool started = progress.destination && progress.destination->committed();
  return std::max(figures_age_s(model, migration), started ? 0 : progress.figures.paused_for_s());
}

void count_flights(const Model& model, const Job& job, api::Job& view) {
  api::Job::Vms& vms = *view.mutable_vms();
  for (const Migration* migration : model.totals->in_flight) {
    if (model.job_of(*migration) != &job) continue;
    const Progress& progress = *migration->progress;
    const api::Migration& move = progress.figures;
    const bool paused = migration->status->state == api::Migration::paused;
    const double size =
        move.bytes_total() > 0 ? move.bytes_total() : to_bytes(migration->spec.vm().pages());
    vms.set_moving(vms.moving() + 1);
    vms.set_paused(vms.paused() + paused);
    view.set_bytes_total(view.bytes_total() + size);
    view.set_bytes_done(view.bytes_done() + std::min(move.bytes_done(), size));
    view.set_stall_s(view.stall_s() + move.stall_s());
    view.set_stall_at_most_s(view.stall_at_most_s() + move.stall_s() +
                             unmeasured_stall_s(model, *migration));
    if (!paused && model.now() - progress.advanced_at < 2s) {
      view.set_bytes_per_s(view.bytes_per_s() + progress.bytes_per_s);
    }
  }
}

// While most of a cell's guests wait, it is quicker to walk the index of names than to sort them.
std::vector<const Vm*> page_of_waiting(const Model& model, const Job& job, const Query& page) {
  std::vector<const Vm*> guests;
  const double waiting = job.status->waiting_guests;
  if (static_cast<double>(page.limit) * static_cast<double>(model.vms().size()) <
      waiting * waiting) {
    const auto& names = model.vms_by_name();
    for (auto entry = names.upper_bound(page.after);
         entry != names.end() && guests.size() < page.limit && page.spans(entry->first); ++entry) {
      std::ranges::copy_if(entry->second, std::back_inserter(guests), [&](const Vm* vm) {
        const HostStatus& host = *vm->host().status;
        return host.job == &job && host.waiting_guests > 0 && vm->status->can_be_planned();
      });
    }
    return guests;
  }
  guests = waiting_guests(model, job);
  std::erase_if(guests, [&](const Vm* vm) { return !page.spans(vm->name()); });
  if (guests.size() > page.limit) {
    std::ranges::nth_element(guests, guests.begin() + page.limit, {}, &Vm::name);
    guests.resize(page.limit);
  }
  return guests;
}

void list_waiting(const std::vector<const Vm*>& guests, const Query& page, api::Job& view) {
  for (const Vm* vm : guests) {
    api::Waiting& waiting = *view.add_waiting();
    waiting.set_vm(vm->name());
    if (page.names_only) continue;
    const std::string& failure = vm->attempts->last_failure;
    waiting.set_host(vm->host().name());
    waiting.set_fits_nowhere(cannot_fit(vm->plan.wait));
    waiting.set_reason(fmt::format("{}{}{}", describe(vm->plan.wait, vm->plan.misfit),
                                   failure.empty() ? "" : "; its last move failed: ", failure));
  }
}

bool admits(const std::string& wanted, std::string_view value) {
  return wanted.empty() || wanted == value;
}

bool admits_state(const Query& query, const std::string& state) {
  return query.states.empty() || contains(query.states, state);
}

bool admits(const Query& query, const Host& host) {
  return admits(query.host, host.id) && admits(query.rack, host.rack());
}

bool matches(const Query& query, const Host& host) {
  return admits(query, host) && admits(query.job, host.intent->record.job()) &&
         wire::selects(query.selector, {host.report->labels(), host.id, host.rack()}) &&
         admits_state(query, api::HostState_Name(*host.status->state));
}

bool matches(const Query& query, const Vm& vm) {
  return admits(query, vm.host()) && wire::selects(query.selector, labelled(*vm.spec)) &&
         admits_state(query, api::Vm::State_Name(*vm.status->state));
}

bool matches(const Query& query, const Migration& migration) {
  const wire::VmSpec& vm = migration.spec.vm();
  return migration.status->is_shown() && admits(query.job, migration.spec.job()) &&
         (admits(query.vm, wire::name_of(vm)) || query.vm == vm.vm()) &&
         (admits(query, *migration.source) || admits(query, *migration.destination)) &&
         admits_state(query, api::Migration::State_Name(migration.status->state));
}

bool matches(const Query& query, const Job& job) {
  return (job.active() || !query.active) && admits_state(query, api::Job::State_Name(job.state()));
}

template <typename Item, typename View>
void offer(const Model& model, const Query& query, std::string_view name, const Item& item,
           std::vector<View>& views) {
  if (!matches(query, item)) return;
  if (!query.names_only) return views.push_back(view_of(model, item));
  views.emplace_back().set_id(std::string(name));
}

// Guests of one name stay on one page, even beyond the limit.
void offer(const Model& model, const Query& query, std::string_view, const Members<Vm>& named,
           std::vector<api::Vm>& views) {
  for (const Vm* vm : named) offer(model, query, vm->name(), *vm, views);
}

template <typename View, typename Item>
std::vector<View> list(const Model& model, const Table<Item>& items, const Query& query) {
  std::vector<View> views;
  for (auto entry = items.upper_bound(query.after); entry != items.end(); ++entry) {
    if (views.size() >= query.limit || !query.spans(entry->first)) break;
    offer(model, query, entry->first, entry->second, views);
  }
  return views;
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

void add_concerns(const Host& host, api::CellStatus& status) {
  if (is_on_fallback(host)) add_concern(status, api::Concern::hosts_on_fallback, host.id);
  if (host.status->has_lied) add_concern(status, api::Concern::false_report, host.id);
  if (!host.status->has_disobedient_guest) return;
  for (const wire::GuestReport& image : host.report->guests()) {
    if (!disobeys(image.condition())) continue;
    add_concern(status, api::Concern::guest_disobeys, image.spec().vm(),
                fmt::format("{} on {}: {}", wire::name_of(image.spec()), host.id,
                            image.condition().reason()));
  }
}

}  // namespace

const wire::GuestCondition& condition_of(const Vm& vm) {
  for (const wire::GuestReport& image : vm.host().report->guests()) {
    if (image.generation() == vm.status->recorded.generation && image.spec().vm() == vm.id) {
      return image.condition();
    }
  }
  return wire::GuestCondition::default_instance();
}

std::vector<const Vm*> waiting_guests(const Model& model, const Job& job) {
  std::vector<const Vm*> guests;
  const Vm* migrant = find(model.vms(), job.record->vm());
  if (migrant && migrant->status->can_be_planned() &&
      migrant->status->recorded.generation == job.record->generation()) {
    guests.push_back(migrant);
  }
  for (const Host* host : job.status->hosts) {
    if (host->status->waiting_guests == 0) continue;
    std::ranges::copy_if(*host->vms, std::back_inserter(guests),
                         [](const Vm* vm) { return vm->status->can_be_planned(); });
  }
  return guests;
}

api::Host view_of(const Model& model, const Host& host) {
  const HostStatus& status = *host.status;
  const Job* job = find(model.jobs(), host.intent->record.job());
  api::Host view;
  view.set_id(host.name());
  view.set_rack(host.rack());
  view.set_cell(model.leadership.cell.value);
  view.set_state(*status.state);
  view.set_reachable(status.reachable);
  view.set_safe_to_reboot(status.safe_to_reboot);
  view.set_patched(job && job->is(api::JobRequest::rolling) && host.phase() == Phase::DONE);
  view.set_patch_level(host.report->patch_level());
  view.set_hypervisor(describe(host.report->hypervisor()));
  *view.mutable_labels() = host.report->labels();
  view.set_incarnation(status.recorded.incarnation);
  view.set_address(host.report->address());
  view.set_fallback_address(host.report->fallback_address());
  view.set_over_fallback(is_on_fallback(host));
  view.set_memory_mib(to_mib(status.recorded.memory_pages));
  view.set_used_mib(to_mib(status.used_pages));
  view.set_vms(host.report->guests_size());
  view.set_migrations_out(std::ranges::count(*host.migrations, &host, &Migration::source));
  view.set_migrations_in(host.migrations->size() - view.migrations_out());
  view.set_reason(Judge(model).explain(host));
  return view;
}

api::Vm view_of(const Model& model, const Vm& vm) {
  const VmStatus& status = *vm.status;
  const wire::VmSpec& spec = *vm.spec;
  const wire::GuestCondition& condition = condition_of(vm);
  api::Vm view;
  view.set_id(vm.name());
  view.set_uid(spec.vm());
  view.set_name_conflict(model.shared_names().contains(vm.name()));
  view.set_cell(model.leadership.cell.value);
  view.set_host(vm.host().name());
  view.set_state(*status.state);
  view.set_generation(status.recorded.generation);
  view.set_memory_mib(to_mib(spec.pages()));
  view.set_vcpus(spec.vcpus());
  view.set_priority(spec.priority());
  view.set_anti_affinity(spec.anti_affinity());
  *view.mutable_labels() = spec.labels();
  view.set_host_selector(spec.host_selector());
  const Treatment& treatment = model.treatment_of(vm);
  view.set_policy(treatment.policy.name());
  for (const Treatment::Group& group : treatment.groups) view.add_budgets(group.name);
  view.set_reboots(condition.reboots());
  if (spec.has_machine()) *view.mutable_machine() = spec.machine();
  for (const Migration* migration : *vm.migrations) {
    if (migration->status->in_flight() == status.moving) view.set_migration(migration->spec.id());
  }
  view.set_reason(!status.suspicion.empty()         ? status.suspicion
                  : !status.recorded.reason.empty() ? status.recorded.reason
                                                    : condition.reason());
  if (!status.verification.id.empty()) {
    view.mutable_verification()->set_result(status.verification.result);
    view.mutable_verification()->set_reason(status.verification.reason);
  }
  return view;
}

api::Migration view_of(const Model& model, const Migration& migration, bool in_full) {
  const MigrationStatus& status = *migration.status;
  api::Migration view = summary_of(model, migration);
  view.set_source_rack(migration.source->rack());
  view.set_destination_rack(migration.destination->rack());
  const wire::MigrationReport* destination = migration.progress->destination;
  view.set_bandwidth_mbit(destination ? destination->bandwidth_mbit()
                                      : migration.spec.bandwidth_mbit());
  view.set_figures_age_s(figures_age_s(model, migration));
  view.set_stall_at_most_s(view.stall_s() + unmeasured_stall_s(model, migration));
  view.set_blocked_vcpus(view.blocked_vcpus());
  if (view.figures_age_s() > 0) view.clear_blocked_vcpus();
  if (!status.ended()) {
    if (const auto* report = freshest_report(migration)) show_path(view, *report);
    view.set_presumed_lost(!(*migration.vm)->status->suspicion.empty());
    if (migration.source->status->missed && migration.destination->status->missed) {
      const Duration unheard =
          std::min(model.silence(*migration.source), model.silence(*migration.destination));
      view.set_reason("neither host can be heard");
      if (status.committed) view.set_paused_for_s(view.paused_for_s() + to_seconds(unheard));
    } else if (migration.intent->awaits_approval) {
      view.set_reason("waiting for the command that runs before each move");
    } else if (!status.committed && !migration.intent->released && migration.intent->ours()) {
      view.set_reason("prepared ahead, to go when its links are free");
    }
  }
  if (!in_full) {
    view.clear_page_map();
    view.clear_missing_ranges();
  }
  return view;
}

api::Job view_of(const Model& model, const Job& job, const Query& waiting) {
  api::Job view = job.record->view();
  if (waiting.limit == 0) view.clear_waiting();
  view.set_stall_at_most_s(view.stall_s());
  if (!job.active()) return view;
  if (waiting.limit > 0) list_waiting(page_of_waiting(model, job, waiting), waiting, view);
  if (waiting.names_only) return view;

  view.set_bytes_total(view.bytes_done() + to_bytes(job.status->waiting_pages));
  count_flights(model, job, view);
  api::Job::Vms& vms = *view.mutable_vms();
  vms.set_waiting(job.status->waiting_guests);
  if (job.is(api::JobRequest::migrate)) {
    for (const Vm* vm : waiting_guests(model, job)) {
      vms.set_waiting(1);
      view.set_bytes_total(view.bytes_total() + to_bytes(vm->spec->pages()));
    }
  }
  vms.set_total(vms.waiting() + vms.moving() + vms.moved() + vms.lost());
  view.mutable_hosts()->set_total(job.status->hosts.size());
  view.mutable_hosts()->set_done(job.status->hosts_done);
  add_outlook(model, job, view);
  return view;
}

std::vector<api::Host> list_hosts(const Model& model, const Query& query) {
  return list<api::Host>(model, model.hosts(), query);
}

std::vector<api::Vm> list_vms(const Model& model, const Query& query) {
  if (query.vm.empty()) return list<api::Vm>(model, model.vms_by_name(), query);
  std::vector<api::Vm> views;
  offer(model, query, "", model.vms_called(query.vm), views);
  return views;
}

std::vector<api::Migration> list_migrations(const Model& model, const Query& query) {
  if (!query.active) return list<api::Migration>(model, model.migrations(), query);
  std::vector<api::Migration> views;
  for (const Migration* migration : model.totals->in_flight) {
    if (views.size() >= query.limit) break;
    if (query.spans(migration->id)) offer(model, query, migration->id, *migration, views);
  }
  return views;
}

std::vector<api::Job> list_jobs(const Model& model, const Query& query) {
  return list<api::Job>(model, model.jobs(), query);
}

api::CellStatus status_of(const Model& model) {
  api::CellStatus status;
  status.set_id(model.leadership.cell.value);
  status.set_term(model.leadership.term.value);
  status.set_ready(model.cell->ready);
  write_counts(model.totals->hosts, *status.mutable_hosts());
  write_counts(model.totals->vms, *status.mutable_vms());
  write_counts(model.totals->migrations, *status.mutable_migrations());
  for (const auto& [id, host] : model.hosts()) add_concerns(host, status);
  add_job_concerns(model, status);
  for (const Migration* migration : model.totals->in_flight) {
    if (const auto* report = freshest_report(*migration)) {
      add_path_concerns(status, *report, migration->source->status->reachable);
    }
  }
  for (const std::string& name : model.shared_names()) {
    const Members<Vm>& named = model.vms_by_name().at(name);
    for (const Vm* vm : named) {
      add_concern(status, api::Concern::name_conflict, vm->id,
                  fmt::format("{} guests are called {}", named.size(), name));
    }
  }
  return status;
}

}  // namespace ferry::fleet
