#include "core/fleet/status/views.h"

#include <fmt/format.h>

#include "core/fleet/jobs/approvals.h"
#include "core/fleet/jobs/blocked_hosts.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/model/guest_labels.h"
#include "core/fleet/model/namesakes.h"
#include "core/fleet/model/own_mode.h"
#include "core/fleet/status/concerns.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/reconciler.h"
#include "core/fleet/status/routes.h"
#include "core/fleet/status/stall.h"
#include "wire/disks.h"
#include "wire/machine.h"

namespace ferry::fleet {
namespace {

// Only a source knows whether it has stopped its guest, or has taken it back after a refusal. While
// it is silent, this says why the move's state may be out of date.
wire::Reason doubt_about(const Migration& migration) {
  if (!migration.source->status->missed) return {};
  const wire::MigrationReport* destination = migration.progress->destination;
  if (!migration.status->committed) {
    const bool is_held = migration.intent->ours() && !migration.intent->released;
    return is_held ? wire::Reason() : because(wire::SOURCE_UNHEARD, "its source can't be heard");
  }
  const bool is_refused =
      Judge::was_refused(migration) || (destination && destination->state() == wire::REFUSING);
  return is_refused ? because(wire::REFUSAL_UNHEARD) : wire::Reason();
}

// While its source is silent, the time since its last report shows as waiting.
void add_pace(const Model& model, api::Migration& view) {
  if (!view.has_copying_s()) return;
  const double until = view.ended_at() > 0 ? view.ended_at() : model.unix_time();
  view.set_waiting_s(std::max(until - view.started_at() - view.copying_s(), 0.0));
  if (view.copying_s() > 0) view.set_bytes_per_s(view.bytes_sent() / view.copying_s());
}

void count_flights(const Model& model, const Job& job, api::Job& view) {
  api::Job::Vms& vms = *view.mutable_vms();
  for (const Migration* migration : model.totals->in_flight) {
    if (model.job_of(*migration) != &job) continue;
    const Progress& progress = *migration->progress;
    const api::Migration& move = progress.figures;
    const bool paused = migration->status->state == api::Migration::paused;
    const uint64_t blocks = wire::data_blocks_of(wire::disks_of(migration->spec));
    const double size = move.bytes_total() > 0 ? move.bytes_total()
                                               : to_bytes(migration->spec.vm().pages() + blocks);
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

// A job's guests are those on its hosts, and those that it has moved. One that it has moved stays
// counted as moved, even if it is then lost or must move again, but is only once in the total.
void count_guests(const Model& model, const Job& job, api::Job::Vms& counts) {
  const auto is_its_flight = [&](const Migration* move) { return model.job_of(*move) == &job; };
  const auto is_only_moved = [&](const Vm* vm) {
    if (contains(vm->status->recorded.lost_by, std::string(job.id))) return false;
    const HostStatus& host = *vm->host().status;
    return vm->status->moving
               ? std::ranges::none_of(*vm->migrations, is_its_flight)
               : host.job != &job || host.waiting_guests == 0 || !vm->status->is_alive();
  };
  const uint32_t only_moved = counts.moved() - job.record->deleted_after_loss() +
                              std::ranges::count_if(job.status->moved, is_only_moved);
  counts.set_total(counts.waiting() + counts.moving() + counts.lost() + only_moved);
  counts.set_moved(counts.moved() + job.status->moved.size());
  counts.set_sick(std::ranges::count_if(model.totals->troubled, [&](const Vm* vm) {
    return vm->status->is_sick() &&
           (vm->host().status->job == &job || job.status->moved.find(vm->id));
  }));
}

// Not heard is not empty. Without its report, a host has the guests that the records give it.
void count_recorded_guests(const Host& host, api::Host& view) {
  Members<Vm> guests = *host.vms;
  for (const Migration* move : *host.migrations) guests.set(**move->vm, true);
  uint64_t pages = 0;
  for (const Vm* vm : guests) {
    if (vm->status->is_settled()) continue;
    view.set_vms(view.vms() + 1);
    pages += vm->spec->pages();
  }
  view.set_used_mib(to_mib(pages));
}

std::string why_waiting(const Model& model, const Job& job, const Vm& vm) {
  const api::Job& view = job.record->view();
  if (view.state() != api::Job::running) return "its job is " + state_name(view);
  if (!view.after_cell().empty())
    return "its job waits for cell " + view.after_cell() + " to finish";
  if (view.turn_has_passed()) return "its job waits for its other cells, which have its ceilings";
  if (!job.record->gave_up().empty()) return "its job has given up, as " + job.record->gave_up();
  if (!job.watch.halted_in.empty()) return "its job has halted in cell " + job.watch.halted_in;
  if (job.record->awaits_news()) return "its job waits to hear from its other cells";
  if (job.watch.too_early) return "its job's window has yet to open";
  if (!view.held().empty()) return "its job is held, as " + view.held();
  const std::string closed = why_destination_is_closed(model, job);
  return describe(vm.plan.wait, closed.empty() ? vm.plan.misfit : closed);
}

void list_waiting(const Model& model, const Job& job, const std::vector<const Vm*>& guests,
                  api::Job& view) {
  for (const Vm* vm : guests) {
    api::Waiting& waiting = *view.add_waiting();
    waiting.set_vm(vm->name());
    const std::string& failure = vm->attempts->last_failure;
    waiting.set_host(vm->host().name());
    waiting.set_fits_nowhere(cannot_fit(vm->plan.wait) || !job.record->gave_up().empty());
    waiting.set_reason(fmt::format("{}{}{}", why_waiting(model, job, *vm),
                                   failure.empty() ? "" : "; its last move failed: ", failure));
  }
}

}  // namespace

const wire::GuestCondition& condition_of(const Vm& vm) {
  const wire::GuestReport* image = vm.host().image(vm.id, vm.status->recorded.generation);
  return image ? image->condition() : wire::GuestCondition::default_instance();
}

const wire::LocalDisks& local_disks_of(const Vm& vm) {
  return vm.spec->has_machine() ? condition_of(vm).disks() : vm.spec->disks();
}

uint64_t pages_to_send(const Vm& vm) {
  return vm.spec->pages() + wire::data_blocks_of(local_disks_of(vm));
}

wire::VmSpec rewired_spec_of(const Vm& vm) {
  return wire::as_it_runs(*vm.spec, condition_of(vm), vm.host().report->hypervisor());
}

std::string why_unfinished(const Migration& migration) {
  const wire::MigrationReport* side = migration.progress->destination;
  if (migration.status->ended() || !side || !side->committed() || side->pages_missing() > 0 ||
      !migration.destination->status->reachable) {
    return "";
  }
  const Vm& vm = **migration.vm;
  const wire::GuestCondition& condition = condition_of(vm);
  if (condition.trouble() == wire::GuestCondition::NONE) return "";
  return fmt::format("{} has all of {}, but {} keeps its image until the guest has run there ({})",
                     migration.destination->name(), vm.name(), migration.source->name(),
                     condition.reason());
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

// While most of a cell's guests wait, it is quicker to walk the index of names than to sort them.
std::vector<const Vm*> page_of_waiting(const Model& model, const Job& job, const Query& page) {
  std::vector<const Vm*> guests;
  const double waiting = job.status->waiting_guests;
  if (static_cast<double>(page.limit) * static_cast<double>(model.vms().size()) <
      waiting * waiting) {
    const auto& names = model.vms_by_name();
    for (auto entry = names.upper_bound(page.after);
         entry != names.end() && guests.size() < page.limit && !page.ends_before(entry->first);
         ++entry) {
      std::ranges::copy_if(entry->second, std::back_inserter(guests), [&](const Vm* vm) {
        const HostStatus& host = *vm->host().status;
        return host.job == &job && host.waiting_guests > 0 && vm->status->can_be_planned();
      });
    }
    return guests;
  }
  guests = waiting_guests(model, job);
  std::erase_if(guests, [&](const Vm* vm) {
    return vm->name() <= page.after || page.ends_before(vm->name());
  });
  if (guests.size() > page.limit) {
    std::ranges::nth_element(guests, guests.begin() + page.limit, {}, &Vm::name);
    guests.resize(page.limit);
  }
  return guests;
}

api::Host view_of(const Model& model, const Host& host) {
  const HostStatus& status = *host.status;
  const Job* job = find(model.jobs(), host.attempt().job);
  api::Host view;
  view.set_id(host.name());
  view.set_rack(host.rack());
  view.set_cell(model.leadership.cell.value);
  view.set_state(*status.state);
  view.set_reachable(status.reachable);
  view.set_safe_to_reboot(status.safe_to_reboot && !may_open_unrebooted(model, host));
  view.set_patched(job && job->is(api::JobRequest::rolling) && host.phase() == Phase::DONE);
  view.set_patch_level(host.report->patch_level());
  for (const wire::DiskPool& pool : host.report->pools()) {
    api::Host::Pool& shown = *view.add_pools();
    shown.set_name(pool.name());
    shown.set_free_mib(static_cast<uint32_t>(std::min<uint64_t>(pool.free_mib(), UINT32_MAX)));
    shown.set_trouble(pool.trouble());
  }
  view.set_hypervisor(describe(host.report->hypervisor()));
  if (host.report->has_hypervisor()) {
    view.set_hypervisor_kind(fmt::format("{:016x}", *host.hypervisor_digest));
  }
  for (const wire::Census::Domain& domain : host.report->census().domains()) {
    api::Host::Domain& unknown = *view.add_unknown_domains();
    unknown.set_name(domain.name());
    unknown.set_memory_mib(to_mib(domain.pages()));
  }
  view.set_domains_in_doubt(host.report->census().doubt());
  for (const Vm* vm : refused_for_their_names(model, host)) view.add_namesakes(vm->name());
  if (const std::string why = why_never_empty(model, host); !why.empty()) {
    view.set_blocker(host.name() + " " + why);
  }
  *view.mutable_labels() = host.labels();
  view.set_incarnation(status.recorded.incarnation);
  view.set_address(host.report->address());
  view.set_fallback_address(host.report->fallback_address());
  view.set_over_fallback(host.is_on_fallback());
  view.set_memory_mib(to_mib(status.recorded.memory_pages));
  view.set_used_mib(to_mib(status.used_pages));
  view.set_vms(host.report->guests_size());
  if (host.report->host().empty() && !status.powered_off) count_recorded_guests(host, view);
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
  for (const auto& [host, generation] : status.recorded.claims) {
    api::Vm::Claim& claim = *view.add_claims();
    claim.set_host(host);
    claim.set_generation(generation);
  }
  view.set_cell(model.leadership.cell.value);
  view.set_host(vm.host().name());
  view.set_state(*status.state);
  view.set_generation(status.recorded.generation);
  view.set_memory_mib(to_mib(spec.pages()));
  view.set_vcpus(spec.vcpus());
  view.set_priority(spec.priority());
  view.set_anti_affinity(std::string(group_of(spec)));
  *view.mutable_labels() = spec.labels();
  view.set_host_selector(spec.host_selector());
  const Treatment& treatment = *vm.treatment;
  view.set_policy(treatment.policy.name());
  for (const Treatment::Group& group : treatment.groups) view.add_budgets(group.name);
  view.set_reboots(condition.reboots());
  view.set_suspended(condition.suspended());
  view.set_enrolled(status.enrolled);
  view.set_uuid(vm.intent->domain_uuid);
  if (vm.intent->was_released) view.set_released(true);
  if (vm.intent->releases_until) view.set_releasing(true);
  view.set_release_failure(vm.intent->release_failure);
  view.set_foreign_qemu(condition.foreign_ram());
  if (const auto why = own_no_hybrid(condition, spec);
      why && (condition.has_machine() || condition.foreign_ram())) {
    view.set_no_hybrid(*why);
  }
  view.set_unmovable(condition.unmovable());
  if (const wire::LocalDisks& disks = local_disks_of(vm); !disks.blocks().empty()) {
    view.set_disk_mib(static_cast<uint32_t>(wire::mib_of(disks)));
    view.set_pool(disks.pool());
  }
  if (spec.has_machine()) *view.mutable_machine() = wire::spell_out(rewired_spec_of(vm).machine());
  for (const Migration* migration : *vm.migrations) {
    if (migration->status->in_flight() == status.moving) view.set_migration(migration->spec.id());
  }
  view.set_reason(!status.suspicion.empty()         ? status.suspicion
                  : !status.recorded.reason.empty() ? status.recorded.reason
                  : status.enrolled                 ? condition.unmovable()
                                                    : condition.reason());
  if (status.state == api::Vm::lost || status.state == api::Vm::presumed_lost) {
    for (const api::VmInJob& entry : *vm.in_jobs) {
      if (entry.moves() > 0) view.add_moved_by(entry.job());
    }
  }
  if (!status.verification.id.empty()) {
    view.mutable_verification()->set_result(status.verification.result);
    view.mutable_verification()->set_reason(status.verification.reason);
  }
  return view;
}

api::Migration view_of(const Model& model, const Migration& migration, bool in_full) {
  const MigrationStatus& status = *migration.status;
  api::Migration view = summary_of(model, migration);
  view.set_state(status.shown_state());
  view.set_source_rack(migration.source->rack());
  view.set_destination_rack(migration.destination->rack());
  const wire::MigrationReport* destination = migration.progress->destination;
  view.set_bandwidth_mbit(destination ? destination->bandwidth_mbit()
                                      : migration.spec.bandwidth_mbit());
  view.set_figures_age_s(figures_age_s(model, migration));
  view.set_stall_at_most_s(view.stall_s() + unmeasured_stall_s(model, migration));
  add_pace(model, view);
  view.set_blocked_vcpus(view.blocked_vcpus());
  if (view.figures_age_s() > 0) view.clear_blocked_vcpus();
  if (!status.ended()) {
    if (const auto* report = migration.freshest_report()) {
      view.set_network(report->fallback() ? api::Migration::fallback : api::Migration::main);
      view.set_small_segments(report->small_segments());
      view.set_forwarder(report->forwarder());
      if (is_stuck(*report))
        view.set_stuck_for_s(static_cast<double>(report->stuck_for_ms()) / 1e3);
      if (is_stuck(*report)) view.set_likely_cause(report->obstacle());
    }
    const std::string orchestrator(orchestrator_of(migration.spec.vm()));
    view.set_vm_uuid((*migration.vm)->intent->domain_uuid);
    if (awaits_orchestrator(migration)) view.set_awaits_approval_by(orchestrator);
    view.set_presumed_lost(!(*migration.vm)->status->suspicion.empty());
    if (migration.source->status->missed && migration.destination->status->missed) {
      const Duration unheard =
          std::min(model.silence(*migration.source), model.silence(*migration.destination));
      view.set_reason("neither host can be heard");
      view.set_cause(wire::name_of(wire::SOURCE_UNHEARD));
      if (status.committed) view.set_paused_for_s(view.paused_for_s() + to_seconds(unheard));
    } else if (const wire::Reason doubt = doubt_about(migration); !doubt.empty()) {
      view.set_reason(doubt.text);
      view.set_cause(wire::name_of(doubt.cause));
    } else if (migration.progress->lacks_memory()) {
      view.set_reason(migration.destination->name() + " is out of memory");
      view.set_cause(wire::name_of(wire::NO_MEMORY));
    } else if (const std::string why = why_unfinished(migration); !why.empty()) {
      view.set_reason(why);
    } else if (migration.intent->awaits_orchestrator_until) {
      view.set_reason("waiting for " + orchestrator + " to approve it");
    } else if (migration.intent->awaits_approval) {
      view.set_reason("waiting for the command that runs before each move");
    } else if (!status.committed && !migration.intent->released && migration.intent->ours()) {
      view.set_reason("prepared ahead, to go when its links are free");
    } else if (migration.progress->source && migration.progress->source->waits_for_turn()) {
      view.set_reason("waiting for its turn on its source's link");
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
  view.set_stall_at_most_s(view.stall_s() + unmeasured_stall_s(model, job));
  view.set_was_restored(job.record->was_restored());
  if (!job.active()) return view;
  if (waiting.limit > 0) list_waiting(model, job, page_of_waiting(model, job, waiting), view);

  view.set_bytes_total(view.bytes_done() + to_bytes(job.status->waiting_pages));
  count_flights(model, job, view);
  api::Job::Vms& vms = *view.mutable_vms();
  vms.set_waiting(job.status->waiting_guests);
  if (job.is(api::JobRequest::migrate)) {
    for (const Vm* vm : waiting_guests(model, job)) {
      vms.set_waiting(1);
      view.set_bytes_total(view.bytes_total() + to_bytes(pages_to_send(*vm)));
    }
  }
  count_guests(model, job, vms);
  view.mutable_hosts()->set_total(job.status->hosts.size());
  view.mutable_hosts()->set_done(job.status->hosts_done);
  add_outlook(model, job, view);
  return view;
}

}  // namespace ferry::fleet
