#include "tests/sim/soaks.h"

#include "core/fleet/status/views.h"
#include "tests/sim/world.h"

namespace ferry::sim {
namespace {

using fleet::Attempt;

constexpr std::string_view kSoaks = "soaks";
// A leader looks for a soak's guests only as it plans, so it can miss a short absence.
constexpr Duration kUnseenAbsence = 1s;

bool runs_well(const fleet::Vm* vm) {
  return vm->status->runs_whole && fleet::condition_of(*vm).trouble() == wire::GuestCondition::NONE;
}

}  // namespace

size_t Widths::count_like(const std::set<std::string>& hosts, const std::string& host) const {
  return std::ranges::count_if(hosts, [&](const std::string& other) {
    return world_.machine(other).hardware() == world_.machine(host).hardware();
  });
}

bool Widths::is_proven(const std::string& roll, const std::string& host) const {
  return rolls_.contains(roll) && count_like(rolls_.at(roll).proven, host) > 0;
}

// A failed host is the tolerance's business, and one that gave way has had its soak.
void Widths::on_look(const fleet::Model& model) {
  for (const auto& [name, host] : model.hosts()) {
    const Attempt& attempt = host.attempt();
    if (attempt.job.empty()) continue;
    Roll& roll = rolls_[attempt.job];
    if (attempt.is_proven()) roll.proven.insert(name);
    if (attempt.findings.is_set_aside) roll.set_aside.insert(name);
    if (attempt.is_proven() || attempt.stage == Attempt::kFailed ||
        attempt.stage == Attempt::kWatched) {
      roll.unproven.erase(name);
    }
  }
  // A roll whose canary is rescued must stop, and goes on only at an operator's word.
  for (const auto& [id, job] : model.jobs()) {
    const auto roll = rolls_.find(id);
    if (roll == rolls_.end()) continue;
    std::erase_if(roll->second.unproven, [&](const std::string& name) {
      const fleet::Host* host = fleet::find(model.hosts(), name);
      return host && host->attempt().job != id &&
             (job.state() == api::Job::paused || is_proven(id, name));
    });
  }
}

void Widths::on_patch(const api::Job& job, const std::string& host) {
  Roll& roll = rolls_[job.id()];
  const size_t canaries = job.request().canary_hosts();
  if (canaries == 0 || !roll.unproven.insert(host).second) return;
  const size_t proven = count_like(roll.proven, host);
  std::set<std::string> unproven = roll.unproven;
  // Only a proven patch goes on past a silent rack.
  if (proven > 0) std::erase_if(unproven, [&](auto& one) { return roll.set_aside.contains(one); });
  const size_t count = count_like(unproven, host);
  demand(count <= std::max(canaries, 2 * proven), proven == 0 ? "one canary" : "widths",
         "{} patches {}, so [{}] are unproven, and only [{}] proven", job.id(), host,
         fmt::join(unproven, ", "), fmt::join(roll.proven, ", "));
}

void SoakCheck::check_soak(const fleet::Model& model, const fleet::Host& host, const Seen& seen) {
  const fleet::Job* job = fleet::find(model.jobs(), host.attempt().job);
  const Attempt::Stage stage = host.attempt().stage;
  const bool gave_way = stage == Attempt::kWatched && seen.stage == Attempt::kSoaking;
  if (job == nullptr || (stage == seen.stage && seen.job == job->id)) return;
  if (!host.attempt().is_proven() && !(gave_way && seen.job == job->id)) return;
  const Duration soak = std::chrono::seconds(job->request().soak_s());
  if (soak == 0s) return;
  const auto has_lasted = [&](std::optional<Time> since) {
    return seen.job == job->id && since && model.awake() - *since >= soak;
  };
  demand(has_lasted(seen.open_since), kSoaks, "{} passes before its soak is over", host.id);
  if (stage == Attempt::kProven) {
    world_.reach("host proven by its soak");
    demand(has_lasted(seen.loaded_since) && seen.with_guests >= soak - kUnseenAbsence, kSoaks,
           "{} is proven, though guests were well on it for only {:.2f} s", host.id,
           to_seconds(seen.with_guests));
  } else if (stage == Attempt::kSoakedEmpty && job->active()) {
    const auto avoids_canaries = [&](const fleet::Vm* vm) {
      return world_.placements.policy_of(*vm).never_canary();
    };
    const auto may_come = [&](const fleet::Vm* vm) {
      return world_.placements.allows(*job, *vm, host.name()) && !avoids_canaries(vm);
    };
    const auto moves_one = [&](const fleet::Migration* move) {
      return model.job_of(*move) == job && may_come(*move->vm);
    };
    const std::vector<const fleet::Vm*> waiting = fleet::waiting_guests(model, *job);
    // A second canary could be emptied only onto this one, once it has passed.
    if (seen.stage == Attempt::kWatched && std::ranges::any_of(waiting, avoids_canaries)) return;
    demand(std::ranges::none_of(waiting, may_come) &&
               std::ranges::none_of(model.totals->in_flight, moves_one),
           kSoaks, "{} passed its soak empty, though guests were waiting", host.id);
  }
}

void SoakCheck::note(const fleet::Model& model, const fleet::Host& host, Seen& seen) const {
  const Attempt& attempt = host.attempt();
  if (seen.job != attempt.job || !attempt.has_passed_its_check()) seen = {.job = attempt.job};
  seen.stage = attempt.stage;
  if (!attempt.has_passed_its_check()) return;
  if (!seen.open_since) seen.open_since = looked_at_ ? model.awake() : model.leadership.start;
  seen.carries_guests = host.status->reachable && std::ranges::any_of(*host.vms, runs_well);
  if (seen.carries_guests && !seen.loaded_since) seen.loaded_since = model.awake();
}

void SoakCheck::operator()(const fleet::Model& model) {
  for (const auto& [name, host] : model.hosts()) {
    Seen& seen = hosts_[name];
    if (seen.carries_guests) seen.with_guests += model.awake() - looked_at_.value();
    if (looked_at_) check_soak(model, host, seen);
    note(model, host, seen);
  }
  const auto has_soaked_empty = [](const fleet::Host* host) {
    return host->attempt().reached() == Attempt::kSoakedEmpty;
  };
  const std::set<std::string> before = std::exchange(soaked_empty_, {});
  for (const auto& [id, job] : model.jobs()) {
    if (!job.record->view().canary().soaked_empty()) continue;
    soaked_empty_.insert(id);
    if (!looked_at_ || before.contains(id) || !job.active()) continue;
    demand(std::ranges::any_of(job.status->hosts, has_soaked_empty), kSoaks,
           "the canary of {} passed empty, though no host has soaked", id);
  }
  looked_at_ = model.awake();
}

}  // namespace ferry::sim
