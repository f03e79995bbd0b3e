#include "core/fleet/jobs/soak.h"

#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/speed.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/planner/trial.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

bool executes(const Vm* vm) {
  const wire::GuestCondition& condition = condition_of(*vm);
  return vm->status->runs_whole && condition.trouble() == condition.NONE && !is_at_rest(condition);
}

bool carries_guests(const Host& host) { return std::ranges::any_of(*host.vms, executes); }

// A source may tell that a move has completed before its destination has told of the guest.
uint32_t guests_on_or_bound_for(const Host& host) {
  const auto counts = [](const Vm* vm) {
    return executes(vm) || (vm->status->can_be_planned() && !vm->status->runs_whole);
  };
  return std::ranges::count_if(*host.vms, counts) +
         std::ranges::count(*host.migrations, &host, &Migration::destination);
}

// Whether a guest that is moving may end up on a host that the roll has yet to empty.
bool may_gain_guests(const Model& model, const Job& job) {
  const auto is_to_be_emptied = [&](const Host* host) {
    return host->status->job == &job && host->phase() <= Phase::LATCHING;
  };
  const auto is_to_be_timed = [&](const Host* host) {
    return host->status->reachable && awaits_speed_test(job, *host);
  };
  if (job.may_start_unless_held() && std::ranges::any_of(job.status->hosts, is_to_be_timed))
    return true;
  return std::ranges::any_of(model.totals->in_flight, [&](const Migration* move) {
    return model.job_of(*move) == &job || is_to_be_emptied(move->source) ||
           is_to_be_emptied(move->destination);
  });
}

bool is_of_its_kind(const Host& other, const Host& host) {
  return hardware_of(other) == hardware_of(host);
}

void end_empty_soak(Model& model, const Job& job, const Host& host) {
  const auto is_being_tried = [&](const Host* other) {
    return other->is_soaking() && is_of_its_kind(*other, host) && carries_guests(*other);
  };
  if (has_untried_patch(host) && std::ranges::any_of(job.status->hosts, is_being_tried)) {
    transition(model, host, Turn::kGaveWay);
  } else if (!may_gain_guests(model, job)) {
    transition(model, host, Turn::kSoakedEmpty);
  }
}

// The host itself counts too, since a cordon may be lifted.
bool could_try_its_kind(const Model& model, const Job& job, const Host& host, const Layout& layout,
                        Index index) {
  return std::ranges::any_of(job.status->hosts, [&](const Host* other) {
    const bool is_to_come = other->attempt().stage <= Attempt::kChecking || other->is_soaking();
    return is_to_come && is_of_its_kind(*other, host) && !is_written_off(model, job, *other) &&
           could_be_tried(layout, index, other->index_in_plan,
                          other->status->recorded.memory_pages);
  });
}

// No other canary can be emptied without the room of one that gave way, so its soak must do.
void settle_for_empty_soaks(Model& model, const Job& job) {
  const auto may_pass = [](const Host* host) {
    return host->is_soaking() && has_untried_patch(*host);
  };
  if (std::ranges::any_of(job.status->hosts, may_pass)) return;
  for (const Host* host : job.status->hosts) {
    if (has_given_way(job, *host) && has_untried_patch(*host) && host->status->takes_guests &&
        watch_left(model, job, *host) <= 0s) {
      return transition(model, *host, Turn::kSoakedEmpty);
    }
  }
}

}  // namespace

bool is_on_trial(const Job& job, const Host& host) {
  if (host.status->job != &job || !host.is_soaking()) return false;
  const auto* allowance = find(job.watch.allowances, hardware_of(host));
  if (allowance == nullptr) return false;
  // Another kind's empty host may keep a second canary of this kind from its turn.
  const auto awaits_trial = [](const auto& kind) {
    return kind.second.as_canaries && !kind.second.is_on_trial;
  };
  return allowance->to_empty == 0 || job.plan.awaits_canary ||
         (allowance->is_on_trial && std::ranges::any_of(job.watch.allowances, awaits_trial));
}

bool has_given_way(const Job& job, const Host& host) {
  const std::string& level = job.request().patch_level();
  return host.attempt().stage == Attempt::kWatched &&
         (level.empty() || host.attempt().first_level != level || has_untried_patch(host));
}

void soak(Model& model, const Job& job, const Host& host) {
  if (const Vm* vm = find_fatal_restart(model, job, host)) {
    return fail_host(model, host, vm->name() + " rebooted or shut down on it after its patch");
  }
  Host::Watch::Soak& time = host.watch.soak;
  const bool is_empty = job.request().soak_s() > 0 && !carries_guests(host);
  const bool has_given_up = !job.record->gave_up().empty();
  const bool any_may_go =
      job.status->waiting_guests > 0 && !host.plan.suits_no_guest && !has_given_up;
  if (is_empty && (any_may_go || guests_on_or_bound_for(host) > 0)) return time.counted_at.reset();

  const Duration more = model.awake() - time.counted_at.value_or(model.awake());
  time.in_all += more;
  if (!is_empty && !time.is_empty) time.with_guests += more;
  time.is_empty = is_empty;
  time.counted_at = model.awake();
  if (soak_left(model, job, host) > 0s) return;
  if (awaits_speed_test(job, host) && !job.record->view().part_is_through()) return;
  if (is_empty && has_given_up) {
    transition(model, host, Turn::kGaveWay);
  } else if (is_empty) {
    // While guests wait, only a fresh plan can tell where they may go.
    if (job.status->waiting_guests == 0) end_empty_soak(model, job, host);
  } else {
    transition(model, host, Turn::kSoaked);
  }
}

bool find_yardstick(const Model& model, const Job& job, const Host& host, Layout& layout,
                    Index index, std::span<const Host* const> hosts) {
  const auto measures_its_kind = [&](const Migration* move) {
    return is_yardstick(job, host, *move->source, *move->destination) &&
           move->source->status->reachable && move->destination->status->reachable;
  };
  const auto counts = [&](Index from, Index to) {
    return is_yardstick(job, host, *hosts[from], *hosts[to]);
  };
  const uint64_t pages = pages_for_yardstick(job, host);
  return pages > 0 && is_on_trial(job, host) &&
         (std::ranges::any_of(model.totals->in_flight, measures_its_kind) ||
          plan_yardstick(layout, index, pages, counts));
}

void load_trial_hosts(Model& model, const Job& job, Layout& layout, Index index,
                      std::span<const Host* const> hosts) {
  std::vector<TrialHost> on_trial;
  for (const Host* host : job.status->hosts) {
    host->plan.suits_no_guest = false;
    if (!is_on_trial(job, *host) || !host->status->reachable || host->findings().is_set_aside)
      continue;
    if (host->report->hypervisor().probing()) return;
    const bool in_service = host->status->takes_guests || host->status->reopening;
    const auto stays = [](const auto& image) {
      return image.state() == image.RUNNING || is_kept(image.state());
    };
    on_trial.push_back({.host = host->index_in_plan,
                        .memory_pages = in_service ? host->status->recorded.memory_pages : 0,
                        .guests = guests_on_or_bound_for(*host),
                        .is_freeing_room = !std::ranges::all_of(host->report->guests(), stays)});
  }
  if (job.plan.awaits_canary) settle_for_empty_soaks(model, job);
  if (on_trial.empty() || job.request().soak_s() == 0) return;
  const TrialPlan trial = plan_trial(layout, index, on_trial);
  for (const Index empty : trial.left_empty) {
    const Host& host = *hosts[empty];
    if (contains(trial.useless, empty) && host.status->takes_guests &&
        host.attempt().before.abilities != abilities_of(host)) {
      fail_host(model, host,
                "its patch changed its hypervisor, labels or memory, and no guest fits it");
      continue;
    }
    host.plan.suits_no_guest = true;
    if (!host.watch.soak.counted_at || soak_left(model, job, host) > 0s ||
        awaits_speed_test(job, host))
      continue;
    if (could_try_its_kind(model, job, host, layout, index)) {
      transition(model, host, Turn::kGaveWay);
    } else if (trial.guests >= job.status->waiting_guests) {  // or another job has one of them
      end_empty_soak(model, job, host);
    }
  }
}

}  // namespace ferry::fleet
