#include "core/fleet/guard.h"

#include <fmt/format.h>

#include "core/fleet/job_views.h"
#include "core/fleet/jobs.h"
#include "core/fleet/views.h"

namespace ferry::fleet {
namespace {

bool is_lost(const Vm& vm) {
  return vm.status->state == api::Vm::lost || vm.status->state == api::Vm::presumed_lost;
}

bool any_is_lost(const Model& model) {
  return std::ranges::any_of(model.totals->vms, [](const auto& entry) {
    return entry.second > 0 &&
           (entry.first == api::Vm::lost || entry.first == api::Vm::presumed_lost);
  });
}

// Whether the host belongs to the job. It still does after the job ends, until another job takes
// it.
bool has_host(const Job& job, const Host& host) { return host.intent->record.job() == job.id; }

void bar_if_bad(Model& model, const Job& job, const Host& host) {
  const std::string why =
      job.watch.strikes.take_verdict(host.name(), job.request().max_host_failures());
  if (why.empty() || host.intent->record.cordoned()) return;
  if (has_host(job, host) && is_on_trial(host))
    return fail_host(model, host, why + " after its patch");
  cordon_host(model, host, fmt::format("job {} barred it, as {}", job.id, why));
  model.edit(host).record.set_barred(true);
}

// A host that has just been patched fails at the first death. Any other host gets a strike.
void blame_its_host(Model& model, const Job& job, const Vm& vm) {
  const Host& host = vm.host();
  const bool went_with_its_source = !vm.migrations->empty() && vm.status->other_images.empty();
  if (job.request().max_host_failures() == 0 || went_with_its_source) return;
  if (has_host(job, host) && host.phase() == Phase::DONE && host.intent->record.patched()) {
    return fail_host(model, host, fmt::format("{} was lost on it after its patch", vm.name()));
  }
  job.watch.strikes.note_death(host.name(), vm.spec->vm());
  bar_if_bad(model, job, host);
}

// A guest that was only presumed lost may come back, and its next loss then counts.
void forget_withdrawn_losses(Model& model, const Job& job) {
  const auto is_back = [&](const std::string& id) {
    const Vm* vm = find(model.vms(), id);
    return vm && vm->status->runs_whole && vm->host().status->reachable;
  };
  if (std::ranges::none_of(job.record->known_losses(), is_back)) return;
  auto& known = *model.edit(job).mutable_known_losses();
  known.erase(std::remove_if(known.begin(), known.end(), is_back), known.end());
}

void note_losses(Model& model, const Job& job) {
  if (!job.request().has_max_lost_guests() && job.request().max_host_failures() == 0) return;
  forget_withdrawn_losses(model, job);
  if (!any_is_lost(model)) return;
  const auto& known = job.record->known_losses();
  const std::set<std::string> known_ids(known.begin(), known.end());
  for (const auto& [id, vm] : model.vms()) {
    if (!is_lost(vm) || known_ids.contains(id)) continue;
    const bool is_the_jobs =
        has_host(job, vm.host()) || contains(vm.status->recorded.lost_by, std::string(job.id));
    if (!is_the_jobs) continue;
    records::Job& record = model.edit(job);
    record.add_known_losses(id);
    record.add_lost_guests(vm.name() + " on " + vm.host().name());
    blame_its_host(model, job, vm);
  }
}

// A new leader gives each host the whole time again, since it can't trust the last one's clock.
void fail_overdue_hosts(Model& model, const Job& job) {
  const uint32_t deadline_s = job.request().patch_deadline_s();
  for (const Host* host : job.status->hosts) {
    const Duration taken =
        model.awake() - std::max(host->intent->phase_since, model.leadership.start);
    if (deadline_s == 0 || taken < std::chrono::seconds(deadline_s)) continue;
    if (host->phase() == Phase::PATCHING && !is_written_off(model, job, *host)) {
      fail_host(model, *host, fmt::format("it was not back from its patch after {} s", deadline_s));
    } else if (host->phase() == Phase::CHECKING) {
      fail_host(model, *host, fmt::format("its health was still unknown after {} s", deadline_s));
    }
  }
}

// Bad firmware may hang a guest, or crash its kernel, and never kill its process. Returns what has
// happened to one on this canary; empty if all are well.
std::string find_sick_guest(const Job& job, const Host& canary) {
  if (canary.status->has_disobedient_guest) return "a guest is stopped or unresponsive";
  auto& seen = job.watch.trial_guests;
  for (const Vm* vm : *canary.vms) {
    const std::pair key(canary.name(), std::string(vm->id));
    if (vm->status->state == api::Vm::shut_down) {
      if (seen.erase(key) > 0) return vm->name() + " shut down";
    } else if (vm->status->is_alive()) {
      std::optional<uint32_t>& most = seen[key];
      if (!vm->status->runs_whole) continue;  // its count may not have arrived yet
      const uint32_t reboots = condition_of(*vm).reboots();
      if (std::exchange(most, std::max(most.value_or(0), reboots)).value_or(reboots) < reboots)
        return vm->name() + " rebooted";
    }
  }
  return "";
}

void fail_canaries_with_sick_guests(Model& model, const Job& job) {
  for (const Host* host : job.status->hosts) {
    if (!is_on_trial(*host)) continue;
    const std::string sickness = find_sick_guest(job, *host);
    if (!sickness.empty()) fail_host(model, *host, sickness + " on it after its patch");
  }
}

void halt_if_harmed(Model& model, const Job& job) {
  if (job.state() > api::Job::paused || job.record->view().halted()) return;
  const auto& lost = job.record->lost_guests();
  const Harm harm{.lost_guests = {lost.begin(), lost.end()},
                  .failed_hosts = unresolved_failures(job),
                  .failed_moves = job.watch.failed_moves,
                  .last_move_failure = job.watch.last_move_failure};
  const std::string why = why_halt(job.request(), harm, model.unix_time());
  if (why.empty()) return;
  set_state(model, job, api::Job::paused, why);
  api::Job& view = *model.edit(job).mutable_view();
  view.set_halted(true);
  view.set_halt_id(model.random_id("h"));
}

// Whether the job has started on this host, and has not given it up.
bool takes_part(const Model& model, const Job& job, const Host& host) {
  return host.phase() != Phase::WAITING && host.phase() != Phase::FAILED &&
         !is_written_off(model, job, host) && !host.status->recorded.quarantined &&
         !host.status->keeps_only_lost_images;
}

// A digest of all that decides which guests it can take.
uint64_t abilities_of(const Host& host) {
  return std::hash<std::string>{}(fmt::format("{} {} {}", host.status->recorded.memory_pages,
                                              *host.hypervisor_digest,
                                              fmt::join(host.report->labels(), ",")));
}

void appoint(Model& model, const Host& host) {
  records::Host& record = model.edit(host).record;
  record.set_canary(true);
  record.set_abilities_before(abilities_of(host));
}

void appoint_canaries(Model& model, const Job& job) {
  uint32_t count = 0;
  for (const Host* host : job.status->hosts) {
    // After the store has been restored, a host that is not the canary may be down, and take up the
    // only place under max_hosts_down. It becomes a canary too, or the real one would wait for
    // ever.
    const bool is_down = host->phase() == Phase::LATCHING || host->phase() == Phase::PATCHING;
    if (is_down && !host->intent->record.canary()) appoint(model, *host);
    count += host->intent->record.canary() && takes_part(model, job, *host);
  }
  for (const Host* host : job.status->hosts) {
    if (host->phase() != Phase::EMPTYING || host->intent->record.canary() ||
        !takes_part(model, job, *host)) {
      continue;
    }
    if (count++ < job.request().canary_hosts()) {
      appoint(model, *host);
    } else {
      // It could not go down, and its room may be what a canary needs to be emptied.
      set_phase(model, *host, Phase::WAITING);
      if (!host->report->safe_to_reboot()) return_to_service(model, *host);
    }
  }
}

RollCounts count_hosts(const Model& model, const Job& job) {
  const auto runs = [](const Vm* vm) { return vm->status->runs_whole; };
  RollCounts counts;
  // A guest in flight may yet land on an unpatched host.
  counts.has_guests_to_try =
      job.status->waiting_guests > job.watch.pinned_guests || !model.totals->in_flight.empty();
  for (const Host* host : job.status->hosts) {
    const HostStatus& status = *host->status;
    const bool done = host->phase() == Phase::DONE;
    counts.waiting += host->phase() == Phase::WAITING && status.reachable;
    if (!takes_part(model, job, *host)) continue;
    counts.patched += done;
    // A host that falls silent before its patch does not hold up the others.
    counts.under_way += !done && (status.reachable || host->phase() != Phase::EMPTYING);
    if (!host->intent->record.canary()) continue;
    ++counts.canaries;
    counts.canaries_healthy += done && status.reachable;
    counts.canaries_loaded += done && status.reachable && std::ranges::any_of(*host->vms, runs);
  }
  return counts;
}

void work_out_allowance(Model& model, const Job& job) {
  if (job.request().canary_hosts() == 0) return;
  api::Canary::State state = job.record->view().canary().state();
  const bool on_trial = state != api::Canary::passed && state != api::Canary::waiting;
  if (on_trial) appoint_canaries(model, job);
  const RollCounts counts = count_hosts(model, job);
  if (on_trial) {
    const api::Canary::State before =
        std::exchange(state, job.watch.canaries.step(job.request(), counts, model.awake()));
    if (state != before) {
      api::Canary& canary = *model.edit(job).mutable_view()->mutable_canary();
      canary.set_state(state);
      canary.set_soaked_empty(state == api::Canary::passed && job.request().soak_s() > 0 &&
                              counts.canaries_loaded == 0);
      const std::string news = fmt::format("rolling job {}: its canary is now {}", job.id,
                                           api::Canary::State_Name(state));
      model.announce("job", "canary_" + api::Canary::State_Name(state), news)
          .set_job(std::string(job.id));
    }
  }
  job.watch.allowance = allowance_for(job.request(), state, counts);
}

// Waiting for a window, a patch, a soak or another cell counts as progress, since each of those
// waits has its own end.
void note_progress(const Model& model, const Job& job) {
  const auto is_being_patched = [&](const Host* host) {
    return (host->phase() == Phase::PATCHING || host->phase() == Phase::CHECKING) &&
           job.request().patch_deadline_s() > 0;
  };
  const auto advances = [&](const Migration* migration) {
    return model.job_of(*migration) == &job && model.now() - migration->progress->advanced_at < 2s;
  };
  const uint64_t done = job.record->view().vms().moved() + job.status->hosts_done;
  if (std::exchange(job.watch.done, done) != done || !job.watch.progress_at ||
      !job.may_start_moves() || job.record->view().canary().state() == api::Canary::soaking ||
      std::ranges::any_of(model.totals->in_flight, advances) ||
      std::ranges::any_of(job.status->hosts, is_being_patched)) {
    job.watch.progress_at = model.awake();
  }
}

// Adds up the time from which a roll's pace is worked out. It leaves out pauses, and the waits for
// the canary and for the first patches, which do not recur. While the roll is still narrow, its
// time counts only in part. The sum is stored only now and then.
void note_work(Model& model, const Job& job) {
  constexpr Duration kRecordEvery = 30s;
  Job::Watch& watch = job.watch;
  const Time since = std::exchange(watch.worked_at, model.awake()).value_or(model.awake());
  const bool is_starting = watch.allowance.only_canaries_go_down || job.record->patches() == 0;
  if (!job.is(api::JobRequest::rolling) || !job.may_start_moves()) return;
  if (is_starting && model.totals->in_flight.empty()) return;
  const double share = share_of_full_width(job.status->hosts_done, full_width(job));
  watch.unrecorded_work += from_seconds(to_seconds(model.awake() - since) * share);
  if (watch.unrecorded_work < kRecordEvery) return;
  model.edit(job).set_working_s(job.record->working_s() +
                                to_seconds(std::exchange(watch.unrecorded_work, {})));
}

}  // namespace

bool is_on_trial(const Host& host) {
  const Job* job = host.status->job;
  return job && job->record->view().canary().state() != api::Canary::passed &&
         host.intent->record.canary() && host.phase() == Phase::DONE;
}

bool was_changed_by_patch(const Host& canary) {
  return canary.intent->record.abilities_before() != abilities_of(canary);
}

void note_earlier_losses(const Model& model, records::Job& record) {
  if (!any_is_lost(model)) return;
  for (const auto& [id, vm] : model.vms()) {
    if (is_lost(vm)) record.add_known_losses(id);
  }
}

void weigh_ended_moves(Model& model) {
  for (const EndedMove& move : std::exchange(model.ended_moves, {})) {
    const Job* job = find(model.jobs(), move.job);
    if (job == nullptr) continue;
    Job::Watch& watch = job->watch;
    if (move.completed) {
      watch.failed_moves -= watch.failed_moves > 0;
      watch.strikes.note_arrival(move.destination->name());
      continue;
    }
    ++watch.failed_moves;
    watch.last_move_failure = move.failure;
    if (move.failure.starts_with(kApprovalRefused)) continue;  // no host is to blame
    // Strikes count only if their causes differ. A refusal could be due to this one guest, and any
    // other failure to this one source.
    const bool refused = move.failure.starts_with("the destination refused");
    watch.strikes.note_failure(move.destination->name(), refused ? move.vm : move.source->name());
    bar_if_bad(model, *job, *move.destination);
  }
}

void guard_ended(Model& model, const Job& job) {
  note_losses(model, job);
  const auto& lost = job.record->lost_guests();
  const std::string why = why_halt(job.request(), {.lost_guests = {lost.begin(), lost.end()}}, 0);
  if (why.empty()) return;
  records::Job& record = model.edit(job);
  record.clear_lost_guests();
  record.mutable_view()->set_reason(why);
  record.mutable_view()->set_halt_id(model.random_id("h"));
}

void guard(Model& model, const Job& job) {
  job.watch.too_early = model.unix_time() < job.request().not_before();
  note_losses(model, job);
  fail_overdue_hosts(model, job);
  fail_canaries_with_sick_guests(model, job);
  halt_if_harmed(model, job);
  work_out_allowance(model, job);
  note_progress(model, job);
  note_work(model, job);
}

}  // namespace ferry::fleet
