#include "core/fleet/jobs/patience.h"

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/loss_limits.h"
#include "core/fleet/jobs/prospects.h"
#include "core/fleet/jobs/rejected.h"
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

// Whether placement would let the job send the guest there, if the host were empty and open. What
// is not known of a host that is away counts in its favour.
bool may_go_to(const Job& job, const Vm& vm, const Host& host) {
  const api::JobRequest& request = job.request();
  const Treatment& treatment = *vm.treatment;
  const HostFacts& facts = host.status->recorded;
  if (&vm.host() == &host || !treatment.why_forbidden().empty() ||
      !why_unmovable(*vm.host().report, *vm.spec, treatment.mode(request)).empty()) {
    return false;
  }
  if (facts.incarnation == 0) return true;
  if (facts.memory_pages < vm.spec->pages() ||
      !host.is_selected_by(treatment.host_selector(*vm.spec, request.destination_selector()))) {
    return false;
  }
  // The guest may need what the patch of its own host has brought.
  const Job* roll = host.status->job;
  const bool may_catch_up =
      roll && shows_level(roll->request(), vm.host()) && !shows_level(roll->request(), host);
  return may_catch_up || host.report->host().empty() || host.report->hypervisor().probing() ||
         !objects(vm.plan.objections, *host.hypervisor_digest);
}

bool awaits_another_roll(const Model& model, const Job& job) {
  const std::string& chosen = job.request().destination();
  std::vector<const Host*> closed;
  for (const auto& [id, host] : model.hosts()) {
    const Job* roll = host.status->job;
    if (roll && roll != &job && roll->is(api::JobRequest::rolling) &&
        will_be_opened(model, *roll, host) && (chosen.empty() || chosen == id)) {
      closed.push_back(&host);
    }
  }
  if (closed.empty()) return false;
  const auto may_use_one = [&](const Vm* vm) {
    return std::ranges::any_of(closed, [&](const Host* to) { return may_go_to(job, *vm, *to); });
  };
  const std::vector<const Vm*> waiting = waiting_guests(model, job);
  // The host of one of them opens only once that guest has left.
  for (const Vm* vm : waiting) std::erase(closed, &vm->host());
  if (std::ranges::any_of(waiting, may_use_one)) return true;
  // Other guests may go there instead, and leave their room to these.
  return chosen.empty() && std::ranges::any_of(model.hosts(), [&](const auto& entry) {
           const Host& host = entry.second;
           const auto may_come = [&](const Vm* vm) { return may_go_to(job, *vm, host); };
           return host.status->takes_guests && std::ranges::any_of(waiting, may_come) &&
                  std::ranges::any_of(*host.vms, may_use_one);
         });
}

// No room helps these, so they need wait for no host.
bool has_only_fixed_guests(const Model& model, const Job& job) {
  const std::vector<const Vm*> waiting = waiting_guests(model, job);
  return model.cell->resynced && !waiting.empty() &&
         std::ranges::all_of(job.status->hosts,
                             [](const Host* host) { return host->status->reachable; }) &&
         std::ranges::all_of(waiting, [&](const Vm* vm) {
           return !vm->treatment->why_forbidden().empty() || !why_over_limit(model, *vm).empty();
         });
}

bool awaits_a_move(const Model& model, const Job::Stuck& stuck) {
  return std::ranges::any_of(stuck.moves, [&](const std::string& id) {
    const Migration* move = find(model.migrations(), id);
    return move && move->status->in_flight() &&
           model.now() - std::max(stuck.since, last_progress(model, *move)) < kPatienceForHosts;
  });
}

// Whether `other` lets a guest go wherever `job` does.
bool is_as_free(const Job& other, const Job& job, const Vm& vm) {
  const api::JobRequest& theirs = other.request();
  const api::JobRequest& ours = job.request();
  const auto is_no_narrower = [](const std::string& their_rule, const std::string& our_rule) {
    return their_rule.empty() || their_rule == our_rule;
  };
  return is_no_narrower(theirs.destination(), ours.destination()) &&
         is_no_narrower(theirs.destination_selector(), ours.destination_selector()) &&
         (vm.treatment->mode(ours) == wire::HYBRID ||
          why_unmovable(*vm.host().report, *vm.spec, vm.treatment->mode(theirs)) ==
              why_unmovable(*vm.host().report, *vm.spec, std::nullopt));
}

}  // namespace

// A move waits for a destination that a roll is emptying, so that roll must not wait for the move.
Wait wait_for(const Model& model, const Job& job, const Vm& vm) {
  const Job* other = find(model.jobs(), vm.plan.job);
  if (other == nullptr || other == &job || is_as_free(*other, job, vm)) return vm.plan.wait;
  const Host* chosen = find(model.hosts(), other->request().destination());
  const bool awaits_this_roll = chosen && chosen->status->job == &job &&
                                chosen->phase() == Phase::EMPTYING &&
                                job.is(api::JobRequest::rolling);
  return awaits_this_roll ? vm.plan.wait : Wait::kNotPlanned;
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
      awaits_another_roll(model, job) || awaits_another_try(model, job)) {
    job.stuck->steady_since = model.now();
  }
  const bool hears_all = std::ranges::all_of(
      model.hosts(), [](const auto& entry) { return entry.second.status->reachable; });
  return model.now() - job.stuck->steady_since >= kPatienceForRoom &&
         (hears_all || model.now() - job.stuck->since >= kPatienceForHosts);
}

}  // namespace ferry::fleet
