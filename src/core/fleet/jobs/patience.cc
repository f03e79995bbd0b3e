#include "core/fleet/jobs/patience.h"

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

constexpr Duration kPatienceForRoom = 5s;  // in a steady cell
constexpr Duration kPatienceForHosts = 60s;
// One that has come back within that time gets no guest until it is steady.
constexpr Duration kPatienceForSteadiness = 2 * kPatienceForHosts;

bool awaits_a_host(const Model& model, Duration waited) {
  if (!model.cell->resynced && waited < kPatienceForHosts - kPatienceForRoom) return true;
  return std::ranges::any_of(model.hosts(), [&](const auto& entry) {
    const Host& host = entry.second;
    if (!host.status->takes_guests && !host.status->reopening) return false;  // it has no room
    if (!host.status->reachable || host.is_on_fallback()) {
      return waited < kPatienceForHosts - kPatienceForRoom;
    }
    return !host.status->steady && waited < kPatienceForSteadiness;
  });
}

// A roll that is at work opens the hosts that it has closed, or fails them. A patch that has begun
// ends even if its roll has been stopped.
bool will_be_opened(const Model& model, const Job& roll, const Host& host) {
  if (host.holds().outlast_a_patch() || roll.record->view().stuck() ||
      is_written_off(model, roll, host)) {
    return false;
  }
  if (roll.state() != api::Job::running) {
    return is_down(host) && host.phase() != Phase::LATCHING &&
           model.unix_time() < host.intent->turned_at + longest_allowed_patch_s(roll);
  }
  return is_down(host) || (host.phase() == Phase::EMPTYING && host.status->reachable &&
                           !roll.stuck && !roll.record->view().part_is_through());
}

bool awaits_another_roll(const Model& model, const Job& job) {
  const std::vector<const Vm*> waiting = waiting_guests(model, job);
  const std::string& chosen = job.request().destination();
  // Even a host that is too small for them can, since other guests may step aside to it.
  const auto could_help = [&](const Host& host) {
    return (chosen.empty() || chosen == host.id) && std::ranges::any_of(waiting, [&](const Vm* vm) {
             return !vm->treatment->policy.never_move() && &vm->host() != &host;
           });
  };
  return std::ranges::any_of(model.hosts(), [&](const auto& entry) {
    const Host& host = entry.second;
    const Job* roll = host.status->job;
    return roll && roll != &job && roll->is(api::JobRequest::rolling) &&
           will_be_opened(model, *roll, host) && could_help(host);
  });
}

// No room helps these, so they need wait for no host.
bool has_only_fixed_guests(const Model& model, const Job& job) {
  const std::vector<const Vm*> waiting = waiting_guests(model, job);
  return model.cell->resynced && !waiting.empty() &&
         std::ranges::all_of(job.status->hosts,
                             [](const Host* host) { return host->status->reachable; }) &&
         std::ranges::all_of(waiting,
                             [](const Vm* vm) { return vm->treatment->policy.never_move(); });
}

bool awaits_a_move(const Model& model, const Job::Stuck& stuck) {
  return std::ranges::any_of(stuck.moves, [&](const std::string& id) {
    const Migration* move = find(model.migrations(), id);
    return move && move->status->in_flight() &&
           model.now() - std::max(stuck.since, move->progress->advanced_at) < kPatienceForHosts;
  });
}

}  // namespace

// A move waits for a destination that a roll is emptying, so that roll must not wait for the move.
Wait wait_for(const Model& model, const Job& job, const Vm& vm) {
  const Host* chosen = find(model.hosts(), vm.plan.chosen_host);
  const bool is_anothers = chosen && !job.is(api::JobRequest::migrate) &&
                           (chosen->status->job != &job || chosen->phase() != Phase::EMPTYING ||
                            !job.is(api::JobRequest::rolling));
  return is_anothers ? Wait::kNotPlanned : vm.plan.wait;
}

bool has_waited_for_room(const Model& model, const Job& job, bool is_stuck) {
  if (!is_stuck) {
    job.stuck.reset();
    return false;
  }
  if (!job.stuck) {
    job.stuck = {.since = model.now(), .steady_since = model.now()};
    // Later moves don't count, or a busy cell would never give a verdict.
    for (const Migration* move : model.totals->in_flight) {
      if (move->source->status->takes_guests) job.stuck->moves.emplace_back(move->id);
    }
  }
  if (has_only_fixed_guests(model, job)) return model.now() - job.stuck->since >= kPatienceForRoom;
  if (awaits_a_host(model, model.now() - job.stuck->since) || awaits_a_move(model, *job.stuck) ||
      awaits_another_roll(model, job)) {
    job.stuck->steady_since = model.now();
  }
  const bool hears_all = std::ranges::all_of(
      model.hosts(), [](const auto& entry) { return entry.second.status->reachable; });
  return model.now() - job.stuck->steady_since >= kPatienceForRoom &&
         (hears_all || model.now() - job.stuck->since >= kPatienceForHosts);
}

}  // namespace ferry::fleet
