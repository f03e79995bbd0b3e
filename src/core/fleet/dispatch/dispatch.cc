#include "core/fleet/dispatch/dispatch.h"

#include <numeric>

#include "core/fleet/dispatch/look_ahead.h"
#include "core/fleet/dispatch/move_intents.h"
#include "core/fleet/dispatch/survey.h"
#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/health.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/notices.h"
#include "core/fleet/jobs/soak.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/jobs/steps_aside.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/model/gatherings.h"
#include "core/fleet/planner/make_room.h"
#include "core/fleet/planner/trial.h"
#include "core/fleet/planner/waves.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/reconciler.h"

namespace ferry::fleet {
namespace {

// Returns whether any job is still active.
bool advance_jobs(Model& model) {
  bool any_job = false;
  for (const auto& [id, job] : model.jobs()) {
    if (job.active()) guard(model, job);
    reconcile(model);
    if (job.active()) advance(model, job);
    reconcile(model);
    any_job |= job.active();
  }
  return any_job;
}

// What is being done about the room that a job lacks.
enum class RoomPlan {
  kNone,           // it lacks none, or nothing would help
  kOnCourse,       // it follows a rehearsed course (look_ahead.h)
  kSteppingAside,  // other guests move out of the way (planner/make_room.h)
  kAwaitsOther,    // another job's plan has just begun, and both would count on the same room
};

// The passes of one dispatch, over one survey.
class Dispatch {
 public:
  Dispatch(Model& model, Scope scope, Places granted)
      : model_(model),
        granted_(std::move(granted)),
        careful_(jobs_to_look_ahead(model)),
        checks_steps_(!careful_.empty() && rehearses_each_step(model)),
        scope_(needs_every_guest() ? Scope::kWaves : scope),
        survey_(model, scope_),
        waves_(survey_.jobs.size()),
        room_plans_(survey_.jobs.size(), RoomPlan::kNone) {}

  void run() && {
    limit_budgets();
    if (scope_ == Scope::kWaves) {
      turn_hosts();
      direct_guests();
    }
    moves_ = plan_moves(survey_.layout);
    find_room();
    if (checks_steps_) hold_back_rash_moves();
    tend_moves_in_flight();
    explain_waits();
    start_moves();
  }

 private:
  bool needs_every_guest() const {
    return checks_steps_ ||
           std::ranges::any_of(careful_, [](const Job* job) { return follows_course(*job); });
  }

  bool is_making_room(Index job) const { return room_plans_[job] != RoomPlan::kNone; }

  // Again whenever guests have joined the survey, since they may bring budgets with them.
  void limit_budgets() {
    if (model_.settings.budgets_span_cells) survey_.limit_budgets(granted_);
  }

  // Each roll begins on the hosts whose turn has come, or gives back one that it can't empty.
  void turn_hosts() {
    for (Index job = 0; job < survey_.jobs.size(); ++job) {
      const Layout::Job& rules = survey_.layout.jobs[job];
      if (rules.paused || !rules.rolling || lacks_time_to_patch(model_, *survey_.jobs[job])) {
        continue;
      }
      const Wave& wave = waves_[job] = choose_wave(job);
      apply(wave, survey_.layout);
      survey_.jobs[job]->plan.awaits_canary = wave.awaits_canary;
      for (const Index host : wave.begin) transition(model_, *survey_.hosts[host], Turn::kBegin);
      if (wave.give_back == kNone) continue;
      give_back(model_, *survey_.hosts[wave.give_back]);
      survey_.layout.hosts[wave.give_back].open = false;  // until its cordon is lifted
    }
  }

  Wave choose_wave(Index index) {
    const Job& job = *survey_.jobs[index];
    if (!follows_course(job)) {
      Wave wave = plan_wave(survey_.layout, index);
      const auto turn = [&](JobAtRest& rest) { apply({wave.begin, wave.give_back}, rest.layout); };
      if (!checks_steps_ || (wave.begin.empty() && wave.give_back == kNone) ||
          may_take_step(model_, survey_.outlook(careful_), turn)) {
        return wave;
      }
    }
    if (!follows_course(job) || awaits_other_course(model_, job)) return {};
    return follow_with_hosts(*job.look_ahead.course, survey_.layout, index);
  }

  // Fixes the destinations that a course, a canary's trial or a test of speed demands.
  void direct_guests() {
    for (Index job = 0; job < survey_.jobs.size(); ++job) {
      if (survey_.layout.jobs[job].paused) continue;
      if (follows_course(*survey_.jobs[job])) {
        survey_.follow(job);
        limit_budgets();
      }
      if (!survey_.layout.jobs[job].rolling) continue;
      load_trial_hosts(model_, *survey_.jobs[job], survey_.layout, job, survey_.hosts);
      time_soaking_hosts(job);
    }
  }

  void time_soaking_hosts(Index index) {
    const Job& job = *survey_.jobs[index];
    for (const Host* host : job.status->hosts) {
      const bool could_not = std::exchange(host->plan.cannot_be_timed, false);
      if (!awaits_speed_test(job, *host) || !host->status->reachable) continue;
      host->plan.cannot_be_timed =
          is_speed_hidden(job, *host)
              ? !survey_.find_speed_test(index, *host, /*only_looks=*/could_not)
              : !find_yardstick(model_, job, *host, survey_.layout, index, survey_.hosts);
    }
  }

  // Urgent jobs first. The moves are planned again for each job whose guests are to step aside.
  void find_room() {
    std::vector<Index> by_urgency(survey_.jobs.size());
    std::iota(by_urgency.begin(), by_urgency.end(), 0);
    std::ranges::stable_partition(by_urgency,
                                  [&](Index job) { return survey_.layout.jobs[job].urgent; });
    bool has_begun_a_plan = false;
    for (const Index job : by_urgency) {
      room_plans_[job] = plan_room(job, has_begun_a_plan);
      if (room_plans_[job] != RoomPlan::kSteppingAside) continue;
      limit_budgets();
      moves_ = plan_moves(survey_.layout);
      keep_plan(model_, *survey_.jobs[job], steps_of(job));
      has_begun_a_plan = std::ranges::any_of(moves_.starts, [&](const Moves::Start& start) {
        return survey_.layout.guests[start.guest].job == job;
      });
    }
  }

  RoomPlan plan_room(Index index, bool other_has_begun) {
    const Job& job = *survey_.jobs[index];
    if (follows_course(job)) return RoomPlan::kOnCourse;
    const bool is_evacuation = job.is(api::JobRequest::evacuate);
    const bool is_stuck =
        is_evacuation ? fits_nowhere(survey_.layout, index, moves_) : waves_[index].lacks_room;
    if (!is_stuck && !(is_evacuation && has_steps_to_resume(index))) return RoomPlan::kNone;
    if (other_has_begun) return RoomPlan::kAwaitsOther;
    if (survey_.make_room(index, is_stuck)) return RoomPlan::kSteppingAside;
    const bool has_detour = contains(careful_, &job) && moves_.starts.empty() &&
                            has_no_step_left(model_, job) &&
                            turn_to_course(model_, job, survey_.outlook(careful_));
    return has_detour ? RoomPlan::kOnCourse : RoomPlan::kNone;
  }

  // Whether the job is at rest in the middle of a plan to make room.
  bool has_steps_to_resume(Index job) {
    if (std::ranges::count(survey_.layout.flows, job, &Layout::Flow::job) > 0) return false;
    if (!owing_steps_) owing_steps_ = jobs_owing_steps(model_);
    return owing_steps_->contains(survey_.jobs[job]->id);
  }

  std::map<const Vm*, PlannedStep> steps_of(Index job) const {
    std::map<const Vm*, PlannedStep> steps;
    for (Index index = 0; index < survey_.guests.size(); ++index) {
      const Layout::Guest& guest = survey_.layout.guests[index];
      if (guest.job != job || guest.destination == kNone) continue;
      steps[survey_.guests[index]] = {
          survey_.hosts[guest.destination],
          std::ranges::count(moves_.starts, index, &Moves::Start::guest) > 0};
    }
    return steps;
  }

  // Drops the new moves if the rest of a job would not fit after them.
  void hold_back_rash_moves() {
    std::vector<const Job*> free = careful_;
    std::erase_if(free, [](const Job* job) { return follows_course(*job); });
    const auto is_free = [&](const Moves::Start& start) {
      return contains(free, survey_.jobs[survey_.layout.guests[start.guest].job]);
    };
    const auto take_moves = [&](JobAtRest& rest) {
      add_starts(rest.layout, survey_.layout, moves_, is_making_room(rest.job));
    };
    if (std::ranges::any_of(moves_.starts, is_free) &&
        !may_take_step(model_, survey_.outlook(careful_), take_moves)) {
      std::erase_if(moves_.starts, is_free);
    }
  }

  void tend_moves_in_flight() {
    for (const Index index : moves_.leaves) {
      withdraw_migration(model_, *survey_.flows[survey_.layout.stragglers[index].flow],
                         survey_.reasons_to_leave[index]);
    }
    for (const Index index : moves_.releases) release_move(model_, *survey_.flows[index]);
    for (Index index = 0; index < survey_.flows.size(); ++index) {
      set_precedence(model_, *survey_.flows[index], moves_.precedence[index]);
    }
    for (const Migration* migration : survey_.flows) {
      // Another leader released an adopted pre-copy phase. Release it again, in case its agent
      // restarts.
      if (migration->progress->figures.bytes_done() > 0) release_move(model_, *migration);
      withdraw_if_destination_is_closed(model_, *migration);
    }
  }

  // Gives each guest its notice, and says why it is not moving.
  void explain_waits() {
    for (Index index = 0; index < survey_.guests.size(); ++index) {
      const Vm& vm = *survey_.guests[index];
      const Index job = survey_.layout.guests[index].job;
      give_notice(model_, *survey_.jobs[job], vm);
      vm.plan.wait = wait_of(index);
      vm.plan.job = survey_.jobs[job]->id;
      vm.plan.misfit = survey_.misfit(index, vm.plan.wait);
      if (vm.plan.wait != Wait::kBudget) continue;
      model_.budget_claims.note_waiting(*vm.treatment, survey_.layout.jobs[job].urgent);
      if (model_.budget_claims.lacks_a_count()) {
        vm.plan.misfit =
            "its disruption budget can't be counted while a cell has no leader, or has listed "
            "hosts that its leader has not heard; start those, or declare them dead";
      }
    }
  }

  Wait wait_of(Index index) const {
    const Layout::Guest& guest = survey_.layout.guests[index];
    Wait wait = moves_.waits[index];
    if (wait == Wait::kHostsTurn &&
        (waves_[guest.job].stuck || survey_.hosts[guest.host]->status->has_unknown_domains)) {
      wait = why_no_turn(survey_.layout, guest);
    }
    return is_making_room(guest.job) && cannot_fit(wait) ? Wait::kRoomBeingMade : wait;
  }

  void start_moves() {
    const ForwarderChooser forwarders(model_);
    for (const auto& [index, to, parked, narrows_spread] : moves_.starts) {
      const Layout::Guest& guest = survey_.layout.guests[index];
      const Vm& vm = *survey_.guests[index];
      const Job& job = *survey_.jobs[guest.job];
      const Host& destination = *survey_.hosts[to];
      vm.plan.wait = Wait::kNotPlanned;
      job.stuck.reset();
      note_move_on_course(model_, job, vm, guest, destination, contains(careful_, &job));
      vm.host().plan.has_sent = true;
      if (guest.tests_its_host) vm.host().plan.tested_at = model_.awake();
      note_gathering(model_, vm, destination,
                     narrows_spread && job.request().destination().empty());
      start_move(model_, job, vm, *survey_.hosts[guest.host], destination, parked, forwarders);
    }
  }

  Model& model_;
  const Places granted_;                   // in the budgets that span cells
  const std::vector<const Job*> careful_;  // see jobs_to_look_ahead()
  const bool checks_steps_;                // each step of those jobs is rehearsed first
  const Scope scope_;
  Survey survey_;
  std::vector<Wave> waves_;           // for each job
  std::vector<RoomPlan> room_plans_;  // for each job
  Moves moves_;
  std::optional<std::set<std::string_view>> owing_steps_;  // worked out only if a plan needs it
};

}  // namespace

void dispatch(Model& model, Scope scope) {
  weigh_ended_moves(model);
  recall_patches(model);
  const bool any_job = advance_jobs(model);
  Places granted = model.budget_claims.take_grants();
  if (!any_job && model.totals->in_flight.empty()) return;
  withdraw_unwanted_moves(model);
  Dispatch(model, scope, std::move(granted)).run();
}

}  // namespace ferry::fleet
