#include "core/fleet/jobs.h"

#include <fmt/format.h>

#include "core/fleet/job_views.h"
#include "core/fleet/reconciler.h"
#include "core/fleet/routes.h"
#include "core/fleet/views.h"

namespace ferry::fleet {
namespace {

using Request = api::JobRequest;
using PatchStep = HostIntent::Patch;

constexpr uint32_t kMigrateAttempts = 5;
// How long a job whose guests don't fit waits for room; and the same, while a host may yet return.
constexpr Duration kPatienceForRoom = 5s;
constexpr Duration kPatienceForHosts = 60s;
// How long a job waits for a missing host that has no guest left to move.
constexpr Duration kPatienceForVerdict = 30s;

bool shows_patch(const Request& request, const Host& host) {
  const std::string& level = host.report->patch_level();
  const std::string& at_first = host.intent->record.patch_level();
  if (!request.patch_level().empty()) return level == request.patch_level();
  return !level.empty() && !at_first.empty() && level != at_first;
}

bool has_failed(const Host& host) { return !host.intent->record.patch_failure().empty(); }

bool is_down(const Host& host) {
  return host.phase() == Phase::LATCHING || host.phase() == Phase::PATCHING ||
         host.phase() == Phase::CHECKING;
}

bool is_empty(const Host& host) {
  return host.report->guests_size() == 0 &&
         std::ranges::all_of(*host.migrations,
                             [](const Migration* move) { return move->status->one_sided; });
}

// Why a job can end without this host, once it has no guest left to move; empty if it can't.
std::string excuse(const Model& model, const Job& job, const Host& host) {
  const records::Host& record = host.intent->record;
  if (host.phase() == Phase::FAILED) {
    return record.skipped() ? "was skipped" : "was not patched: " + record.patch_failure();
  }
  if (is_written_off(model, job, host)) return "is dead";
  if (host.status->recorded.quarantined) return "is quarantined";
  if (host.status->keeps_only_lost_images) return "keeps the image of a lost guest";
  const Duration patience =
      host.status->as_of > 0 ? kPatienceForVerdict : model.settings.presume_lost_after;
  if (job.is(Request::evacuate) && model.silence(host) >= patience) return "is unreachable";
  return "";
}

void keep_empty(Model& model, const Host& host) {
  model.edit(host).evacuated_boot = host.status->recorded.incarnation;
}

void advance_evacuated(Model& model, const Host& host) {
  if (host.phase() == Phase::DONE || !host.status->says_safe) return;
  keep_empty(model, host);
  set_phase(model, host, Phase::DONE);
}

void end_patch(Model& model, const Job& job, const Host& host) {
  if (host.intent->record.phase_incarnation() != 0 &&
      host.intent->phase_since >= model.leadership.start) {
    records::Job& record = model.edit(job);
    record.set_patches(record.patches() + 1);
    record.set_patching_s(record.patching_s() +
                          to_seconds(model.awake() - host.intent->phase_since));
  }
  model.edit(host).record.set_patched(true);
  set_phase(model, host, model.settings.health_command ? Phase::CHECKING : Phase::DONE);
}

void advance_rolled(Model& model, const Job& job, const Host& host, uint32_t& down) {
  const Phase::Phase phase = host.phase();
  const HostStatus& status = *host.status;
  const wire::Report& report = *host.report;
  const std::string& wanted = job.request().patch_level();
  const auto ask = [&](Patch::Step step) {
    model.edit(host).patch = PatchStep::kAsked;
    model.outbox.patches.push_back(
        {HostId(host.name()), Incarnation(report.incarnation()), JobId(std::string(job.id)), step});
  };
  if (status.rebooted_for_patch && status.reachable) {
    // Firmware may take several reboots, so the host stays out until the command has ended.
    if (model.settings.patch_command && host.intent->patch < PatchStep::kRan) {
      if (host.intent->patch == PatchStep::kNotAsked) ask(Patch::Step::kAwaitEarlierRun);
      return;
    }
    if (wanted.empty() || report.patch_level() == wanted) return end_patch(model, job, host);
    return fail_host(model, host, fmt::format("it came back at level '{}'", report.patch_level()));
  }
  if (phase == Phase::CHECKING && status.reachable && host.intent->patch == PatchStep::kNotAsked) {
    return model.settings.health_command ? ask(Patch::Step::kCheckHealth)
                                         : set_phase(model, host, Phase::DONE);
  }
  if (phase >= Phase::DONE || !status.reachable || status.recorded.quarantined) return;
  // A host that has failed stays cordoned until its turn. Even then it gets no guest, since its
  // failure is cleared only once it has passed.
  if (has_failed(host)) {
    if (phase == Phase::WAITING) return;
    const records::Host& record = host.intent->record;
    if (record.cordoned() && record.cordon_reason().empty())
      model.edit(host).record.set_cordoned(false);
  }

  if (host.intent->patch == PatchStep::kDone) {
    // The record says that the host is being patched until it is back, so that a new leader would
    // finish the step.
    if (!status.reopening) end_patch(model, job, host);
  } else if (host.intent->patch == PatchStep::kRan) {
    if (shows_patch(job.request(), host)) accept_patch(model, host);
  } else if (shows_patch(job.request(), host) && !report.safe_to_reboot()) {
    if (phase == Phase::WAITING) return set_phase(model, host, Phase::DONE);
    // It goes on as if it had just come back from its patch, whose command may still be running.
    return_to_service(model, host);
    set_phase(model, host, Phase::PATCHING);
    model.edit(host).record.clear_phase_incarnation();
  } else if (!job.may_start_moves() ||
             (job.watch.allowance.only_canaries_go_down && !host.intent->record.canary())) {
    return;
  } else if (phase <= Phase::EMPTYING) {
    const bool emptied = phase == Phase::EMPTYING && report.cordoned() && is_empty(host);
    const bool its_turn = phase == Phase::EMPTYING || job.request().canary_hosts() == 0;
    if ((status.says_safe || emptied) && its_turn && below(down, job.record->max_hosts_down())) {
      ++down;
      set_phase(model, host, status.says_safe ? Phase::PATCHING : Phase::LATCHING);
    }
  } else if (report.guests_size() > 0) {
    if (phase == Phase::PATCHING && model.settings.patch_command) {
      return fail_host(model, host, "it reports guests, though its patch command may be running");
    }
    // The record is old: the host has been in service since.
    set_phase(model, host, Phase::EMPTYING);
  } else if (status.says_safe && phase == Phase::LATCHING) {
    set_phase(model, host, Phase::PATCHING);
  } else if (status.safe_to_reboot && host.intent->patch == PatchStep::kNotAsked) {
    ask(Patch::Step::kPatch);
  }
}

// A store that forgot some hosts can't say whether a rack has more, which are silent just now. A
// hosts file can.
bool may_lack_hosts(const Model& model, const Job& job) {
  const auto is_host = [&](const std::string& name) { return model.hosts().contains(name); };
  return model.cell->store_forgot && !model.cell->hosts_are_listed &&
         !std::ranges::all_of(job.request().hosts(), is_host) &&
         model.now() - model.leadership.start < kPatienceForHosts;
}

void finish(Model& model, const Job& job, api::Job::State state, const std::string& reason) {
  constexpr size_t kWaitingKept = 1000;
  api::Job view = view_of(model, job, {.limit = state == api::Job::failed ? kWaitingKept : 0});
  view.set_ended_at(model.unix_time());
  view.set_bytes_per_s(0);
  view.set_time_left_s(0);
  view.clear_stuck();
  view.clear_resume_after();

  for (const Host* host : job.status->hosts) {
    const bool has_commands = model.settings.patch_command || model.settings.health_command;
    if (has_commands && (host->phase() == Phase::PATCHING || host->phase() == Phase::CHECKING)) {
      fail_host(model, *host, "its job ended before its patch was known to be good");
    }
    if (host->phase() >= Phase::DONE) continue;
    const bool stays_empty = job.is(Request::evacuate) && state != api::Job::cancelled;
    const bool begun = host->phase() != Phase::WAITING;
    if (!stays_empty && begun && host->phase() != Phase::PATCHING &&
        !host->report->safe_to_reboot()) {
      // A host that was called safe may be about to lose power, so only an operator reopens it.
      return_to_service(model, *host);
    } else if (stays_empty || (begun && !host->status->reopening)) {
      keep_empty(model, *host);  // even if an order to cordon it has yet to arrive
    }
  }
  *model.edit(job).mutable_view() = std::move(view);
  set_state(model, job, state, reason);
}

// Returns whether the job has a move in flight.
bool wind_down_flights(Model& model, const Job& job) {
  bool any = false;
  for (const Migration* migration : model.totals->in_flight) {
    if (model.job_of(*migration) != &job) continue;
    any = true;
    if (job.state() == api::Job::running) break;
    if (job.state() == api::Job::cancelling && !migration->status->committed) {
      abort_migration(model, *migration, "its job was cancelled");
    } else if (migration->intent->ours() && !migration->intent->released) {
      abort_migration(model, *migration, "its job was paused");
    }
  }
  return any;
}

bool has_waited_for_room(const Model& model, const Job& job, bool stuck) {
  if (!stuck) {
    job.stuck_since.reset();
    return false;
  }
  if (!job.stuck_since) job.stuck_since = model.now();
  const bool all_here = model.cell->resynced && std::ranges::all_of(model.hosts(), [](auto& entry) {
                          return entry.second.status->reachable;
                        });
  return model.now() - *job.stuck_since >= (all_here ? kPatienceForRoom : kPatienceForHosts);
}

double gib_being_reserved(const Host& destination) {
  double gib = 0;
  for (const Migration* migration : *destination.migrations) {
    if (migration->destination != &destination || migration->status->committed) continue;
    gib += to_bytes(migration->spec.vm().pages()) / kGiB;
  }
  // A host reports the size, which may be so large that the time would overflow.
  return std::min(gib, 1e4);
}

// Why to abort a move that has not committed, which costs only its preparation. Empty while it is
// still worth waiting for.
std::string why_stuck(const Model& model, const Migration& migration) {
  const Progress& progress = *migration.progress;
  Migration::Patience& patience = migration.patience;
  const bool heard =
      migration.source->status->reachable && migration.destination->status->reachable;
  if (progress.destination && is_barred(*progress.destination))
    return progress.destination->obstacle();
  const bool waits_in_vain = progress.destination && is_stuck(*progress.destination);
  if (heard && progress.source && progress.source->ready() && !waits_in_vain) {
    patience.last_healthy_at = model.awake();
  }
  const Duration stuck = model.awake() - patience.last_healthy_at;

  if (progress.figures.bytes_done() > 0) {
    return stuck < model.settings.stuck_precopy ? "" : "its pre-copy phase was cut for too long";
  }
  for (const Host* host : {migration.destination, migration.source}) {
    if (host->status->missed && !model.cell->isolated) return host->name() + " went silent";
  }
  // A destination reserves memory for one guest after another, and this may be the last.
  double& gib = patience.most_gib_being_reserved;
  gib = std::max(gib, gib_being_reserved(*migration.destination));
  const Duration allowance = model.settings.stuck_prepare + from_seconds(3 * gib);
  // The limit grows with each attempt, so that hosts which are merely slow succeed in the end.
  if (stuck <= allowance * (1 + (*migration.vm)->attempts->failed)) return "";
  return "the hosts did not reach each other in time" +
         (waits_in_vain ? ": " + progress.destination->obstacle() : "");
}

}  // namespace

bool covers(const Request& request, const Host& host) {
  // A host's labels are known only once it has reported.
  if (!request.selector().empty() &&
      (host.report->host().empty() || !wire::selects(request.selector(), labelled(*host.report)))) {
    return false;
  }
  return std::ranges::any_of(request.hosts(), [&](const std::string& name) {
    return name == "all" || name == host.id || name == host.rack();
  });
}

Phase::Phase first_phase(const Request& request, const Host& host) {
  if (request.kind() == Request::evacuate) return Phase::EMPTYING;
  const bool patched =
      !request.patch_level().empty() && host.report->patch_level() == request.patch_level();
  return patched && !has_failed(host) ? Phase::DONE : Phase::WAITING;
}

void join(Model& model, const Job& job, const Host& host) {
  if (const Job* roll = model.job_of(host)) {
    const std::string& failure = host.intent->record.patch_failure();
    api::Job::Failure& entry = *model.edit(*roll).mutable_view()->add_failures();
    entry.set_host(host.name());
    entry.set_reason(
        fmt::format("{}{}job {} took it over", failure, failure.empty() ? "" : "; ", job.id));
    entry.set_skipped(true);
  }
  HostIntent& intent = model.edit(host);
  records::Host& record = intent.record;
  record.set_job(std::string(job.id));
  record.set_patch_level(host.report->patch_level());
  record.clear_patched();
  record.clear_skipped();
  record.clear_canary();
  intent.reopen = false;
  set_phase(model, host, first_phase(job.request(), host));
}

void join_covering_job(Model& model, const Host& host) {
  if (model.job_of(host)) return;
  for (const auto& [id, job] : model.jobs()) {
    if (!job.active() || !covers(job.request(), host)) continue;
    if (job.is(Request::evacuate) || may_lack_hosts(model, job)) return join(model, job, host);
  }
}

bool is_written_off(const Model& model, const Job& job, const Host& host) {
  if (host.status->recorded.declared_dead) return true;
  if (!host.status->powered_off || host.phase() == Phase::PATCHING) return false;
  return job.is(Request::evacuate) || model.silence(host) >= kPatienceForVerdict;
}

void set_phase(Model& model, const Host& host, Phase::Phase phase) {
  HostIntent& intent = model.edit(host);
  intent.record.set_phase(phase);
  intent.record.set_phase_incarnation(host.status->recorded.incarnation);
  intent.phase_batch = model.batch;
  intent.phase_since = model.awake();
  if (phase == Phase::WAITING || phase == Phase::FAILED) intent.record.clear_canary();
  if (const Job* job = model.job_of(host);
      phase == Phase::DONE && job && job->is(Request::rolling)) {
    intent.record.clear_patch_failure();
  }
  intent.patch = PatchStep::kNotAsked;
  if (phase == Phase::EMPTYING) intent.reopen = false;
}

void return_to_service(Model& model, const Host& host) {
  if (host.intent->record.cordoned() || host.status->recorded.quarantined) return;
  HostIntent& intent = model.edit(host);
  intent.evacuated_boot.reset();
  intent.reopen = true;
  intent.reopened_at = model.ask(host);
}

void cordon_host(Model& model, const Host& host, const std::string& reason) {
  HostIntent& intent = model.edit(host);
  intent.record.set_cordoned(true);
  intent.record.set_cordon_reason(reason);
  intent.reopen = false;
}

void note_patch(Model& model, const Host& host, const std::string& failure) {
  if (host.phase() == Phase::CHECKING) {
    if (failure.empty()) return set_phase(model, host, Phase::DONE);
    return fail_host(model, host, "its health command failed: " + failure);
  }
  if (!failure.empty()) return fail_host(model, host, failure);
  if (host.status->job->request().patch_level().empty()) return accept_patch(model, host);
  // The command may only have arranged a reboot, which would kill any guest sent there meanwhile.
  model.edit(host).patch = std::max(host.intent->patch, PatchStep::kRan);
}

void accept_patch(Model& model, const Host& host) {
  model.edit(host).patch = PatchStep::kDone;
  return_to_service(model, host);
}

void fail_host(Model& model, const Host& host, const std::string& failure) {
  HostIntent& intent = model.edit(host);
  intent.record.set_patch_failure(failure);
  intent.record.set_cordoned(true);
  intent.reopen = false;
  set_phase(model, host, Phase::FAILED);
  model.announce("host", "failed", host.name() + " failed: " + failure).set_host(host.name());
}

void set_state(Model& model, const Job& job, api::Job::State state, const std::string& reason) {
  api::Job& view = *model.edit(job).mutable_view();
  view.set_state(state);
  view.set_reason(reason);
}

void abort_migration(Model& model, const Migration& migration, std::string reason) {
  if (migration.intent->abort_reason.empty())
    model.edit(migration).abort_reason = std::move(reason);
}

void withdraw_migration(Model& model, const Migration& migration, std::string reason) {
  if (migration.intent->abort_reason.empty()) model.edit(migration).withdrawn = true;
  abort_migration(model, migration, std::move(reason));
}

void abort_stuck_migrations(Model& model) {
  for (const Migration* migration : model.totals->in_flight) {
    if (migration->status->committed) continue;
    std::string reason = why_stuck(model, *migration);
    if (!reason.empty()) abort_migration(model, *migration, std::move(reason));
  }
}

void advance(Model& model, const Job& job) {
  uint32_t down = 0;
  for (const Host* host : job.status->hosts) {
    down += is_down(*host) && !is_written_off(model, job, *host);
  }
  for (const Host* host : job.status->hosts) {
    job.is(Request::rolling) ? advance_rolled(model, job, *host, down)
                             : advance_evacuated(model, *host);
  }
  const bool flying = wind_down_flights(model, job);
  reconcile(model);
  if (flying || job.state() == api::Job::paused) return job.stuck_since.reset();

  std::vector<std::string> excuses;
  bool hosts_finished = true;
  for (const Host* host : job.status->hosts) {
    if (host->phase() == Phase::DONE) continue;
    const std::string why = excuse(model, job, *host);
    hosts_finished &= !why.empty();
    if (!why.empty()) excuses.push_back(host->name() + " " + why);
  }
  const std::string remarks = fmt::format("{}", fmt::join(excuses, "; "));
  if (job.state() == api::Job::cancelling) {
    return finish(model, job, api::Job::cancelled, remarks);
  }
  if (down > 0 && job.status->waiting_guests > 0) return job.stuck_since.reset();
  const std::vector<const Vm*> waiting = waiting_guests(model, job);
  if (waiting.empty()) {
    job.stuck_since.reset();
    if (!hosts_finished || may_lack_hosts(model, job)) return;
    const size_t failures = unresolved_failures(job).size();
    if (failures > job.request().max_failed_patches()) return;  // it is about to halt
    return finish(model, job, failures > 0 ? api::Job::failed : api::Job::completed, remarks);
  }
  const Vm& first = *waiting.front();
  if (job.is(Request::migrate) && job.status->failed_moves >= kMigrateAttempts) {
    return finish(model, job, api::Job::failed, first.attempts->last_failure);
  }
  const auto fits_nowhere = [](const Vm* vm) { return cannot_fit(vm->plan.wait); };
  if (has_waited_for_room(model, job, std::ranges::all_of(waiting, fits_nowhere))) {
    const std::string& misfit = first.plan.misfit;
    finish(
        model, job, api::Job::failed,
        fmt::format("{} of its guests fit nowhere{}", waiting.size(),
                    misfit.empty() ? "" : fmt::format(", such as {} ({})", first.name(), misfit)));
  }
}

}  // namespace ferry::fleet
