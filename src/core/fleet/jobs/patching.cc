#include "core/fleet/jobs/patching.h"

#include <fmt/format.h>

#include "core/fleet/jobs/blocked_hosts.h"
#include "core/fleet/jobs/canaries.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/jobs/rack_outages.h"
#include "core/fleet/jobs/rejected.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/patch_end.h"

namespace ferry::fleet {
namespace {

using Request = api::JobRequest;
using Run = Attempt::Run;

// A level may change for many reasons, so that says nothing of a patch that a command applies, or
// of a host that has not been called safe.
bool shows_patch(const Job& job, const Host& host) {
  const Request& request = job.request();
  if (host.report->level_has_changed()) return false;
  const std::string& level = host.report->patch_level();
  const std::string& at_first = host.attempt().first_level;
  if (!request.patch_level().empty()) return host.shows_level(request.patch_level());
  return !job.record->has_patch_command() && host.report->stays_closed() && !level.empty() &&
         !at_first.empty() && level != at_first;
}

bool has_failed(const Host& host) { return host.holds().has(Hold::kFailure); }

// Whether the host is closed only because it remembers going down for a patch. Its store has
// forgotten that, so nobody has seen how the patch ended.
bool is_in_forgotten_patch(const Host& host) {
  return host.report->stays_closed() && !host.holds().any() && !host.status->reopening;
}

bool is_empty(const Host& host) {
  return host.report->guests_size() == 0 && host.status->blocker.empty() &&
         std::ranges::all_of(*host.migrations,
                             [](const Migration* move) { return move->status->one_sided; });
}

// Whether its own roll took it down after the backup from which that roll was restored. In a roll
// that is stuck, such a host may itself wait for one that it would hold up.
bool went_down_since_backup(const Job& job, const Host& host) {
  return job.is(Request::rolling) && job.record->was_restored() && !job.record->view().stuck() &&
         host.phase() <= Phase::EMPTYING && host.status->reachable &&
         !host.status->recorded.quarantined && is_in_forgotten_patch(host) && is_empty(host);
}

// Hosts that are down already don't count against each other, or each would wait for the other.
bool are_both_down_already(const Job& job, const Host& next, const Host& other) {
  return went_down_since_backup(job, next) && went_down_since_backup(job, other);
}

void ask(Model& model, const Job& job, const Host& host, Patch::Step step) {
  Attempt::Visit& visit = model.edit(host).attempt.visit;
  visit.run = Run::kAsked;
  visit.awaits_room = false;
  visit.since = model.awake();
  host.watch.patch_began = false;
  model.outbox.patches.push_back({HostId(host.name()), Incarnation(host.report->incarnation()),
                                  JobId(std::string(job.id)), step, host.attempt().number,
                                  job.request().patch_level()});
}

bool rack_can_spare(const Model& model, const Job& job, const Host& next) {
  const uint32_t ceiling = job.request().max_hosts_down_per_rack();
  const auto is_down_there = [&](const Host* host) {
    return host != &next && host->rack() == next.rack() && counts_as_down(model, job, *host) &&
           !are_both_down_already(job, next, *host);
  };
  return ceiling == 0 || std::ranges::count_if(job.status->hosts, is_down_there) < ceiling;
}

// Whether it has the patch already, so that this job need not take it down. A roll with a command
// must have seen that succeed on any host that is closed.
bool is_found_patched(const Model& model, const Job& job, const Host& host, bool is_closed) {
  return shows_patch(job, host) && !host.report->safe_to_reboot() &&
         lacking_command(model, job).empty() && !(model.settings.patch_command && is_closed);
}

void advance_unpatched(Model& model, const Job& job, const Host& host, uint32_t& down) {
  const wire::Report& report = *host.report;
  const Phase::Phase phase = host.phase();
  if (!has_failed(host)) {
    // A forgotten roll's canary goes first, so that no second host gets an untried patch.
    const bool goes_first = (is_in_forgotten_patch(host) && has_untried_patch(host)) ||
                            is_down_for_forgotten_roll(job, host) ||
                            went_down_since_backup(job, host);
    if (phase == Phase::WAITING && goes_first && is_empty(host) && job.may_start_moves()) {
      return transition(model, host, Turn::kBegin);
    }
    // It still has the old firmware, so a rescue needs its room.
    if (phase == Phase::EMPTYING && has_halted_for_harm(job)) return give_back(model, host);
    if (phase == Phase::EMPTYING && waits_for_outages(job, host) && !is_in_forgotten_patch(host))
      return give_back(model, host);
  }
  if (step_back_if_blocked(model, host) || step_back_if_vetoed(model, host) ||
      step_back_if_guests_hang(model, host) || step_back_if_rejected(model, host))
    return;
  if (phase == Phase::LATCHING && report.guests_size() > 0) {
    return transition(model, host, Turn::kRefill);  // the record is old
  }
  if (phase == Phase::LATCHING && !model.settings.patch_command) model.recheck_orders(host);
  if (!job.may_start_moves() || lacks_time_to_patch(model, job)) return;
  if (phase == Phase::LATCHING && host.status->says_safe) {
    return transition(model, host, Turn::kSaidSafe);
  }
  if (phase != Phase::EMPTYING || !report.cordoned() || !is_empty(host)) return;
  const uint32_t others = down - counts_as_down(model, job, host);
  const auto waits_too = [&](const Host* other) {
    return other != &host && are_both_down_already(job, host, *other);
  };
  const auto waiting = static_cast<uint32_t>(std::ranges::count_if(job.status->hosts, waits_too));
  if (!below(others - std::min(others, waiting), job.watch.width) ||
      !rack_can_spare(model, job, host))
    return;
  if (!take_place(job, hardware_of(host))) return;
  down = others + 1;
  transition(model, host, Turn::kLatch);
}

// The ceiling may have fallen since the host was latched. Hosts that wait for their commands don't
// count, or each would wait for the other.
bool has_room_to_patch(const Model& model, const Job& job, const Host& next) {
  const auto is_busy = [&](const Host* host) {
    const bool waits = host->phase() == Phase::PATCHING && host->visit().run == Run::kNotAsked;
    const bool awaits_place =
        went_down_since_backup(job, *host) && !model.locked_hosts.contains(host->name());
    return counts_as_down(model, job, *host) && !waits && !awaits_place;
  };
  const auto is_busy_there = [&](const Host* host) {
    return host->rack() == next.rack() && is_busy(host);
  };
  return below(std::ranges::count_if(job.status->hosts, is_busy), job.watch.width) &&
         below(std::ranges::count_if(job.status->hosts, is_busy_there),
               job.request().max_hosts_down_per_rack());
}

bool has_lost_place(const Model& model, const Job& job, const Host& retried, uint32_t down) {
  const auto is_other_canary = [&](const Host* host) {
    return host != &retried && host->attempt().is_canary && is_unproven(*host);
  };
  const uint32_t others = down - counts_as_down(model, job, retried);
  return !below(others, job.watch.width) || !rack_can_spare(model, job, retried) ||
         std::ranges::any_of(job.status->hosts, is_other_canary);
}

// A roll with no command calls a host safe in one boot only. So if an earlier leader's record knows
// nothing of this latch, the store is old, and the host's next reboot may be for other work.
void patch_in_this_boot(Model& model, const Host& host) {
  if (!model.settings.patch_command && host.visit().batch == 0 && host.report->safe_to_reboot()) {
    return fail_host(model, host, "it was called safe again by an order that the store has lost");
  }
  transition(model, host, Turn::kRebootedUnasked);
}

// A stored roll may not demand kNoRebootIsPending, since its command may print nothing. There a run
// needs no reboot if the host shows the level as the run ends, unless that boot is marked as
// doomed.
void judge_silent_run(Model& model, const Job& job, const Host& host) {
  const Attempt::Visit& visit = host.visit();
  const uint64_t boot = host.report->incarnation();
  const std::string& wanted = job.request().patch_level();
  if (wanted.empty() || host.status->rebooted_for_patch || host.intent->doomed_boot == boot) return;
  const bool has_level = host.report->patch_level() == wanted;
  const bool has_run = visit.run == Run::kRan && host.status->as_of >= visit.ran_at;
  const bool is_retried = visit.run == Run::kNotAsked && has_failed(host);
  if (has_run && has_level) {
    model.edit(host).attempt.visit.run = Run::kSettled;
  } else if (has_run || (is_retried && has_level)) {
    model.edit(host).doomed_boot = boot;
  }
}

Duration time_in_patch(const Model& model, const Host& host) {
  const Attempt::Visit& visit = host.visit();
  return visit.earlier_runs + (model.awake() - std::max(visit.since, model.leadership.start));
}

void run_again(Model& model, const Host& host) {
  const uint32_t repeats = host.visit().repeats + 1;
  const Duration taken = time_in_patch(model, host);
  transition(model, host, Turn::kRebootedUnasked);
  Attempt::Visit& visit = model.edit(host).attempt.visit;
  visit.repeats = repeats;
  visit.earlier_runs = taken;
}

void note_patch_time(Model& model, const Job& job, const Host& host) {
  double taken_s = to_seconds(time_in_patch(model, host));
  // An earlier leader's clock may be wrong, but no patch outlasts its deadline.
  const double began_at = host.attempt().patch_began_at;
  if (began_at > 0 && !host.watch.saw_patch_begin) {
    const double most_s = longest_allowed_patch_s(job);
    taken_s = std::max(taken_s, std::min(model.unix_time() - began_at, most_s));
  }
  if (taken_s > job.record->view().longest_patch_s()) {
    model.edit(job).mutable_view()->set_longest_patch_s(taken_s);
  }
}

// Only a patch command that this leader saw succeed counts. Firmware may take several reboots, so
// the host stays closed until then. Without a command, a reboot is all that there is to see.
void advance_patching(Model& model, const Job& job, const Host& host, uint32_t down) {
  const HostStatus& status = *host.status;
  const wire::Report& report = *host.report;
  const Run step = host.visit().run;
  const bool has_command = model.settings.patch_command;
  if (has_command && step == Run::kAsked) return;  // whatever the host says meanwhile
  if (report.guests_size() > 0) {
    if (host.visit().batch > 0) return fail_host(model, host, "it had guests in mid-patch");
    // An earlier leader's record is old: the host has been in service since.
    // Or the host lies, so a cancellation must not open it.
    if (has_command) {
      model.edit(host).holds.place(Hold::kFailure, model.unix_time(),
                                   "its patch was not seen to succeed");
    }
    return transition(model, host, Turn::kRefill);
  }
  // With no command, "safe to reboot" starts the patch, so a roll that has stopped withholds it.
  if (!has_command) model.recheck_orders(host);
  if (step == Run::kAsked && job.is_stopped()) model.edit(host).attempt.visit.run = Run::kNotAsked;
  const bool is_vouched_for = host.visit().vouched.has_value();
  // It was retried while it was away, and so has yet to ask for a place, as any other retry does.
  // By hand, a reboot meanwhile was its patch, and without one it may still be in that.
  if (host.visit().awaits_room && !is_vouched_for && (has_command || !status.rebooted_for_patch)) {
    if (has_command || (!job.is_stopped() && has_lost_place(model, job, host, down))) {
      return transition(model, host, Turn::kRefill);
    }
    if (!job.is_stopped()) model.edit(host).attempt.visit.awaits_room = false;
  }
  if (step == Run::kNotAsked && !is_vouched_for && status.rebooted_for_patch &&
      (has_command || report.safe_to_reboot())) {
    return patch_in_this_boot(model, host);
  }
  if (is_to_run_again(job, host)) return run_again(model, host);
  if (has_command && !job.record->demands_word()) judge_silent_run(model, job, host);
  const std::string& wanted = job.request().patch_level();
  // With no reboot, the level at its agent's start may be older than its file.
  const bool goes_by_file = step == Run::kSettled && report.has_level_in_file();
  const std::string& level = goes_by_file ? report.level_in_file() : report.patch_level();
  const bool has_level = wanted.empty() || level == wanted;
  const bool has_ended = has_patch_ended(model, job, host);
  if (is_vouched_for && is_to_adopt_level(host)) return;
  if (is_vouched_for || (has_ended && has_level)) {
    if (!is_vouched_for || !has_command) note_patch_time(model, job, host);
    transition(model, host, Turn::kPatchEnded);
  } else if (has_ended) {
    fail_host(model, host, fmt::format("it came back at level '{}'", level));
  } else if (step == Run::kNotAsked && status.safe_to_reboot && may_run_patch(model, job, host) &&
             (!has_command || has_room_to_patch(model, job, host))) {
    if (has_just_said_safe(model, host)) ask(model, job, host, Patch::Step::kPatch);
  }
}

// The record says CHECKING until the host has opened, so that a new leader would finish the step.
void advance_checking(Model& model, const Job& job, const Host& host, uint32_t down) {
  const Attempt::Visit& visit = host.visit();
  if (visit.run == Run::kDone && !host.status->reopening) {
    return transition(model, host, Turn::kOpened);
  }
  if (visit.run != Run::kNotAsked) return;
  // An earlier leader's record may be old, and the host in another patch by now.
  const bool has_rebooted = host.report->incarnation() != visit.boot;
  if (visit.batch == 0 && !visit.vouched && (host.report->safe_to_reboot() || has_rebooted)) {
    if (host.report->guests_size() > 0) return advance_patching(model, job, host, down);
    return patch_in_this_boot(model, host);
  }
  model.settings.health_command ? ask(model, job, host, Patch::Step::kCheckHealth)
                                : note_patch(model, host, "");
}

// The job comes from a backup, and nobody has resumed it. It may have ended long ago, and the host
// may have been closed since for other work. So only an operator's word lets it open the host.
bool awaits_operator(const Model& model, const Job& job, const Host& host) {
  const std::optional<PendingOrder>& vouched = host.visit().vouched;
  return job.record->store() != model.leadership.store &&
         (!vouched || vouched->store() != model.leadership.store);
}

}  // namespace

Phase::Phase first_phase(const Request& request, const Host& host) {
  if (request.kind() == Request::evacuate) return Phase::EMPTYING;
  const bool patched = !request.patch_level().empty() && host.shows_level(request.patch_level());
  return patched && !has_failed(host) && !is_in_forgotten_patch(host) ? Phase::DONE
                                                                      : Phase::WAITING;
}

// A run goes on though its host has failed or been skipped, or its roll has been cancelled.
bool counts_as_down(const Model& model, const Job& job, const Host& host) {
  if (is_down(host) || is_down_for_forgotten_roll(job, host) || went_down_since_backup(job, host))
    return !is_written_off(model, job, host);
  if (may_be_down_unrecorded(model, job, host)) return true;
  return job.is(Request::rolling) && host.phase() != Phase::DONE &&
         model.locked_hosts.contains(host.name());
}

void note_if_patched(Model& model, const Job& job, const Host& host) {
  if (host.phase() > Phase::LATCHING || !host.status->reachable ||
      host.status->recorded.quarantined || has_failed(host)) {
    return;
  }
  const bool is_closed = host.phase() != Phase::WAITING || is_in_forgotten_patch(host);
  if (is_found_patched(model, job, host, is_closed)) {
    transition(model, host, is_closed ? Turn::kFoundInPatch : Turn::kFoundPatched);
  }
}

void advance_rolled(Model& model, const Job& job, const Host& host, uint32_t& down) {
  // Its place goes to another host, so it must ask for one again if it comes back.
  if (host.phase() == Phase::LATCHING && is_written_off(model, job, host)) {
    return transition(model, host, Turn::kRefill);
  }
  if (!host.status->reachable || host.status->recorded.quarantined) return;
  if (host.phase() <= Phase::LATCHING) return advance_unpatched(model, job, host, down);
  const bool is_outdated = host.phase() == Phase::PATCHING && host.report->guests_size() > 0;
  if (!is_outdated && awaits_operator(model, job, host)) return;
  if (is_down(host) && !lacking_command(model, job).empty()) return;
  if (host.phase() == Phase::PATCHING) return advance_patching(model, job, host, down);
  if (host.phase() == Phase::CHECKING) advance_checking(model, job, host, down);
}

bool is_unheard_since_restore(const Model& model, const Host& host) {
  const uint64_t heard_in = host.status->recorded.store;
  return heard_in != model.leadership.store && heard_in != 0;
}

bool may_be_down_unrecorded(const Model& model, const Job& job, const Host& host) {
  return is_unheard_since_restore(model, host) && host.phase() <= Phase::EMPTYING &&
         job.record->was_restored() && job.is(Request::rolling) &&
         !is_written_off(model, job, host);
}

bool is_down_for_forgotten_roll(const Job& job, const Host& host) {
  if (!job.is(Request::rolling) || host.phase() != Phase::WAITING ||
      host.intent->untried_level != job.request().patch_level()) {
    return false;
  }
  if (is_in_forgotten_patch(host)) return true;
  // Neither a cordon nor the end of its roll stops a flash.
  const bool is_closed =
      host.report->stays_closed() && !has_failed(host) && !host.status->reopening;
  // But nobody flashes a host that has been given guests again. A backup's guests may have left.
  const bool serves_again =
      host.status->recorded.store == job.record->store() &&
      std::ranges::any_of(*host.vms, [](const Vm* vm) { return vm->status->is_alive(); });
  return !shows_level(job.request(), host) &&
         (is_closed || (!host.status->reachable && !serves_again));
}

void note_forgotten_run(Model& model, const Job& job, const Host& host) {
  if (host.phase() == Phase::WAITING && !host.intent->untried_level &&
      is_unheard_since_restore(model, host) && model.locked_hosts.contains(host.name())) {
    model.edit(host).untried_level = job.request().patch_level();
  }
}

void note_patch_began(Model& model, const Host& host) {
  host.watch.patch_began = true;
  model.recheck_orders(host);
  if (host.attempt().patch_began_at > 0) return;
  model.edit(host).attempt.patch_began_at = model.unix_time();
  host.watch.saw_patch_begin = true;
}

void note_patch(Model& model, const Host& host, const std::string& failure, bool is_settled) {
  const bool is_health = host.phase() == Phase::CHECKING;
  if (!failure.empty()) {
    return fail_host(model, host,
                     (is_health ? "its health" : "its patch") + (" command failed: " + failure));
  }
  const Run reached = is_health ? Run::kDone : is_settled ? Run::kSettled : Run::kRan;
  model.edit(host).attempt.visit.run = std::max(host.visit().run, reached);
  if (is_health) {
    model.edit(host).holds.lift(Hold::kFailure, model.unix_time());
    return return_to_service(model, host);
  }
  model.edit(host).attempt.visit.ran_at = model.ask(host);
  host.watch.run_ended_at = model.awake();
}

}  // namespace ferry::fleet
