#include "core/fleet/jobs/steering.h"

#include <ranges>

#include "core/fleet/jobs/doubts.h"
#include "core/fleet/jobs/fence.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/replies.h"
#include "core/fleet/jobs/shares.h"
#include "core/fleet/model/hosts_down.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/reconciler.h"

namespace ferry::fleet {
namespace {

using api::Reply;
using Error = Reply::Error;

Reply refuse_in_its_state(const Job& job) {
  return refuse(Error::conflict, "job {} is {}", job.id, api::Job::State_Name(job.state()));
}

bool is_called_off(const api::Job& part) {
  return part.state() == api::Job::cancelling || part.state() == api::Job::cancelled;
}

const Job* roll_of(const Host& host) {
  const Job* job = host.status->job;
  return job && job->is(api::JobRequest::rolling) ? job : nullptr;
}

void give_up_on(Model& model, const Host& host) {
  if (const Hold earlier = host.holds()[Hold::kFailure]; earlier.is_set) {
    return fail_host(model, host, earlier.reason, earlier.blame);
  }
  if (host.phase() > Phase::EMPTYING) {
    return fail_host(model, host, "it was skipped before its patch was known to be good");
  }
  // Nothing has been done to it, so it may go on serving.
  if (host.phase() == Phase::EMPTYING) give_back(model, host);
  transition(model, host, Turn::kFail);
}

api::JobRequest changed(api::JobRequest request, const api::JobChange& change) {
  if (change.has_max_in_flight()) request.set_max_in_flight(change.max_in_flight());
  if (change.has_max_hosts_down()) request.set_max_hosts_down(change.max_hosts_down());
  if (change.has_max_hosts_down_per_rack()) {
    request.set_max_hosts_down_per_rack(change.max_hosts_down_per_rack());
  }
  if (change.has_max_per_host()) request.set_max_per_host(change.max_per_host());
  if (change.has_max_per_rack()) request.set_max_per_rack(change.max_per_rack());
  if (change.has_bandwidth_mbit()) request.set_bandwidth_mbit(change.bandwidth_mbit());
  if (change.has_soak_s()) request.set_soak_s(change.soak_s());
  if (change.has_patch_deadline_s()) request.set_patch_deadline_s(change.patch_deadline_s());
  if (change.has_max_failed_hosts()) request.set_max_failed_hosts(change.max_failed_hosts());
  if (change.has_not_before()) request.set_not_before(change.not_before());
  if (change.has_not_after()) request.set_not_after(change.not_after());
  return request;
}

// Takes a pause, a resumption or a change that reached the other part and not this one. A
// controller of 0.4.0 numbers nothing, so each counts only while it is in force there.
void catch_up(Model& model, const Job& job, const api::Job& other) {
  const api::Job& own = job.record->view();
  if (const api::SharedChange& last = other.last_change();
      last.number() > own.last_change().number()) {
    if (changed(other.request(), last.change()).SerializeAsString() ==
        other.request().SerializeAsString()) {
      change_job(model, job, change_for(model.leadership.cell.value, other, last));
    }
    *model.edit(job).mutable_view()->mutable_last_change() = last;
  }
  const api::Job::State wanted = other.steering() % 2 == 1 ? api::Job::paused : api::Job::running;
  // This part may have halted since the resumption was asked for.
  const bool would_end_a_halt = own.halted() && wanted == api::Job::running;
  if (other.steering() > own.steering() && other.state() == wanted && !would_end_a_halt) {
    steer_in_turn(model, job, wanted, other.steering());
  }
}

}  // namespace

Reply steer(Model& model, const Job& job, api::Job::State state) {
  if (job.record->awaits_news()) {
    model.edit(job).clear_awaits_news();  // this is later news
    for (const Host* host : job.status->hosts) {
      // Such an evacuation has closed no host, and must not as it ends.
      if (state == api::Job::cancelling && job.is(api::JobRequest::evacuate))
        model.edit(*host).attempt.job.clear();
      model.recheck_orders(*host);
    }
  }
  const bool already =
      job.state() == state || (state == api::Job::cancelling && job.state() == api::Job::cancelled);
  if (already) return show(model, job);
  if (job.state() >= api::Job::cancelling) return refuse_in_its_state(job);
  if (const std::string why = why_not_resumable(model, job);
      state == api::Job::running && !why.empty()) {
    return refuse(Error::conflict, "job {} would halt again, as {}", job.id, why);
  }
  records::Job& record = model.edit(job);
  record.mutable_view()->clear_halted();
  if (state == api::Job::running) record.clear_harm();
  if (state == api::Job::running && record.store() != model.leadership.store) {
    record.set_store(model.leadership.store);
    for (const Host* host : job.status->hosts) {  // their deadlines begin again
      if (is_down(*host)) model.edit(*host).attempt.visit.since = model.awake();
    }
  }
  set_state(model, job, state);
  return show(model, job);
}

Reply steer_in_turn(Model& model, const Job& job, api::Job::State state, uint64_t number) {
  if (number == 0) return steer(model, job, state);
  if (number <= job.record->view().steering()) return show(model, job);
  if (Reply reply = steer(model, job, state); reply.has_error()) return reply;
  model.edit(job).mutable_view()->set_steering(number);
  return show(model, job);
}

Reply change_job(Model& model, const Job& job, const api::Command::ChangeJob& command) {
  const api::SharedChange& last = job.record->view().last_change();
  if (command.has_shared() && command.shared().number() <= last.number()) {
    const bool has_a_rival = command.shared().number() == last.number() &&
                             command.shared().SerializeAsString() != last.SerializeAsString();
    return has_a_rival ? refuse_as_overtaken() : show(model, job);
  }
  // A job that is being cancelled still has moves in flight, which may need to be sped up.
  if (!job.active()) return refuse_in_its_state(job);
  records::Job& record = model.edit(job);
  api::Job& view = *record.mutable_view();
  if (!view.has_first_request()) *view.mutable_first_request() = view.request();
  const api::JobChange& change = command.change();
  api::JobRequest& request = *view.mutable_request();
  const api::JobRequest before = request;
  if (command.has_shared()) *view.mutable_last_change() = command.shared();
  if (change.has_max_in_flight()) record.set_max_in_flight(command.max_in_flight());
  const uint32_t share =
      change.has_max_hosts_down() ? command.max_hosts_down() : share_of_hosts_down(record);
  request = changed(before, change);
  set_share_of_hosts_down(record, share);
  // A part that is left with no share takes another's, once that one is through.
  const auto leaves_one_out = [](uint32_t ceiling, const auto& shares) {
    return ceiling > 0 && std::ranges::count(shares, 0U) > 0;
  };
  if (command.takes_turns() ||
      leaves_one_out(change.max_in_flight(), command.shared().in_flight()) ||
      leaves_one_out(change.max_hosts_down(), command.shared().hosts_down())) {
    record.set_takes_turns(true);
  }
  if (command.takes_turns()) view.set_turn_has_passed(true);
  // A move that was prepared under a higher ceiling must not be let go under this one.
  const auto is_lower = [](uint32_t now, uint32_t was) { return now > 0 && below(now, was); };
  const bool is_tighter = is_lower(request.max_in_flight(), before.max_in_flight()) ||
                          is_lower(request.max_per_host(), before.max_per_host()) ||
                          is_lower(request.max_per_rack(), before.max_per_rack());
  for (const Migration* migration : model.totals->in_flight) {
    if (is_tighter && model.job_of(*migration) == &job && is_parked(*migration)) {
      withdraw_migration(model, *migration, "its job's ceiling was lowered");
    }
    // Its hosts may have yet to tell a new leader that it is only prepared.
    if (is_tighter && model.job_of(*migration) == &job && !migration->intent->ours() &&
        migration->intent->outlasts_leader) {
      model.edit(*migration).outlasts_leader = false;
      model.save(*migration);
    }
    model.recheck_orders(*migration->destination);
  }
  return show(model, job);
}

Reply retry_host(Model& model, const Host& host) {
  if (!roll_of(host) || host.phase() != Phase::FAILED) {
    return refuse(Error::conflict, "{} has not failed in a rolling job that is unfinished",
                  host.id);
  }
  // A host that is still away from its patch gets another deadline, and is not emptied again. One
  // that had passed its patch has only crashed, and without a command its boot would pass for a
  // second patch.
  const bool is_in_patch = host.may_have_patch() &&
                           (model.settings.patch_command || !host.attempt().has_passed_its_check());
  const bool is_away = !host.status->reachable && host.vms->empty() && is_in_patch;
  const Failure failure = host.visit().failure;
  if (failure.reason.empty()) {
    transition(model, host, Turn::kUnskip);
  } else {
    transition(model, host, is_away ? Turn::kRetryAway : Turn::kRetry);
    // Even if an operator has uncordoned it since, it now gets no guest until it has passed.
    model.edit(host).holds.place(Hold::kFailure, model.unix_time(), failure.reason, failure.blame);
    const auto* kind = find(roll_of(host)->watch.allowances, hardware_of(host));
    model.edit(host).attempt.is_canary = is_away && kind && kind->as_canaries;
  }
  // Its guests have to move again, so a host that soaked for want of any can now be tried.
  for (const Host* other : roll_of(host)->status->hosts) {
    if (other->attempt().stage == Attempt::kSoakedEmpty && !host.vms->empty()) {
      transition(model, *other, Turn::kSoakAgain);
    }
  }
  return show(model, host);
}

Reply skip_host(Model& model, const Host& host) {
  const bool is_well = !host.watch.unwell_since && !host.findings().is_set_aside;
  if (!roll_of(host) || (host.phase() == Phase::DONE && is_well)) {
    return refuse(Error::conflict, "no rolling job is waiting for {}", host.id);
  }
  if (host.phase() != Phase::FAILED) give_up_on(model, host);
  model.edit(host).attempt.visit.is_skipped = true;
  return show(model, host);
}

Reply abort_move(Model& model, const std::string& id) {
  const Migration* migration = find(model.migrations(), id);
  if (migration == nullptr) return refuse(Error::not_found, "there is no migration '{}'", id);
  const MigrationStatus& status = *migration->status;
  if (status.state != api::Migration::aborted) {
    if (status.ended()) {
      return refuse(Error::conflict, "{} is {}", id,
                    api::Migration::State_Name(status.shown_state()));
    }
    if (status.committed) {
      return refuse(Error::conflict, "{} has handed its guest over, and can only go on", id);
    }
    withdraw_migration(model, *migration, "an operator aborted it");
  }
  // Cancel a job that moves just this guest, or it would try again. It may have done so already.
  if (const Job* job = find(model.jobs(), migration->spec.job());
      job && job->active() && job->is(api::JobRequest::migrate)) {
    const auto has_handed_over = [&](const Migration* move) {
      return model.job_of(*move) == job && move->status->committed;
    };
    if (job->record->view().vms().moved() > 0 ||
        std::ranges::any_of(model.totals->in_flight, has_handed_over)) {
      return refuse(Error::conflict,
                    "{} is aborted, but its job's next try has handed the guest over", id);
    }
    set_state(model, *job, api::Job::cancelling);
  }
  reconcile(model);
  Reply reply;
  *reply.mutable_migration() = view_of(model, *migration);
  return reply;
}

Reply hear_other_cells(Model& model, const Job& job, const api::Command::JobNews& news) {
  if (!job.active()) {
    // A cell without a part may yet be sent one, unless the job was cancelled or it has forgotten.
    std::vector<api::Job> parts;
    for (const auto& [cell, part] : news.parts()) parts.push_back(part);
    const bool is_over =
        std::ranges::all_of(parts, [](const api::Job& part) { return part.ended_at() > 0; }) &&
        (std::ssize(news.parts()) >= job.record->view().cells_size() ||
         job.state() == api::Job::cancelled ||
         std::ranges::any_of(parts, &api::Job::whole_has_ended));
    if (is_over && (!job.is_over() || job.record->owes_its_end())) {
      model.edit(job).clear_owes_its_end();
      model.edit(job).mutable_view()->set_whole_has_ended(true);
      if (!news.has_whole()) return {};
      api::Job& view = *model.edit(job).mutable_view();
      *view.mutable_whole() = news.whole();
      if (view.held().empty()) view.set_held(news.whole().held());  // it ended before it heard
      announce_end(model, job, news.whole());
    }
    return {};
  }
  if (job.has_other_parts() && !job.record->owes_its_end()) model.edit(job).set_owes_its_end(true);
  job.watch.other_parts = {news.parts().begin(), news.parts().end()};
  job.watch.other_parts.erase(model.leadership.cell.value);
  const std::string trouble = heed_troubles(model, job, news);
  job.watch.other_rolls_doubt =
      news.other_rolls_doubt().empty() ? trouble : news.other_rolls_doubt();
  job.watch.news_at = model.now();
  // This part may have missed a command. A cancellation is for good.
  const auto others = job.watch.other_parts | std::views::values;
  if (std::ranges::any_of(others, is_called_off)) {
    steer(model, job, api::Job::cancelling);
  } else if (job.record->awaits_news()) {
    const auto is_paused = [](const api::Job& part) {
      return part.state() == api::Job::paused && !part.halted();
    };
    model.edit(job).clear_awaits_news();
    for (const Host* host : job.status->hosts) model.recheck_orders(*host);
    if (std::ranges::any_of(others, is_paused)) steer(model, job, api::Job::paused);
  }
  for (const api::Job& other : others) catch_up(model, job, other);
  model.plan_due = true;
  return {};
}

}  // namespace ferry::fleet
