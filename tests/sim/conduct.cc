#include "tests/sim/conduct.h"

#include "tests/sim/world.h"

namespace ferry::sim {

Conduct::Conduct(World& world) : world_(world) {
  if (!world.random.percent(25) || world.mix.grey) return;
  api::Rules::Budget& budget = *rules_.add_budgets();
  budget.set_name("all");
  budget.set_max_moving(world.random.between(1, 2));
}

api::Rules Conduct::rules() const {
  api::Rules rules = rules_;
  for (const auto& policy : world_.placements.policies()) *rules.add_policies() = policy;
  return rules;
}

void Conduct::on_new_leader(const fleet::Cell& leader) {
  std::erase_if(paused_, [&](const std::string& id) {
    const std::optional<api::Job> job = leader.job(JobId(id), {.limit = 0});
    return job && job->state() == api::Job::running;
  });
}

void Conduct::on_effects(const fleet::Cell& leader, const fleet::Effects& effects) {
  std::set<std::string> paused_throughout = paused_;
  for (const api::Event& event : effects.events) {
    if (event.kind() != "job") continue;
    if (event.state() == "canary_passed") world_.reach("canary passed");
    if (event.state() == "paused" || event.state() == "halted") paused_.insert(event.job());
    if (event.state() == "halted" && event.message().find("lost") != std::string::npos) {
      world_.reach("roll halted by a loss");
    }
    if (event.state() == "running") paused_.erase(event.job());
    if (event.state() == "running") paused_throughout.erase(event.job());
  }
  for (const api::Event& event : effects.events) {
    if (event.kind() != "migration" || event.state() != "queued" || amnesia_) continue;
    const std::optional<api::Job> job = leader.job(JobId(event.job()), {.limit = 0});
    demand(!paused_throughout.contains(event.job()) || (job && job->state() != api::Job::paused),
           "halts", "{} was begun though {} is paused", event.migration(), event.job());
  }
  for (const fleet::Patch& patch : effects.patches) {
    const std::optional<api::Job> job = leader.job(patch.job, {.limit = 0});
    demand(patch.step != fleet::Patch::Step::kPatch || (job && job->state() == api::Job::running),
           "halts", "{} is patched though {} is not running", patch.host.value, patch.job.value);
    if (world_.checks_widths && !amnesia_ && patch.step == fleet::Patch::Step::kPatch) {
      world_.widths.on_patch(*job, patch.host.value);
    }
    if (amnesia_ || !job || !job->has_canary() || job->canary().state() == api::Canary::passed) {
      continue;
    }
    // Each kind of hardware has its own canary.
    const std::string hardware = world_.machine(patch.host.value).hardware();
    const bool has_passed =
        std::ranges::count(job->canary().proven(), hardware) > 0 ||
        (job->canary().soaked_empty() && std::ranges::count(job->canary().trying(), hardware) == 0);
    if (!hardware.empty() && has_passed) continue;
    const bool failed_since =
        std::ranges::count(job->failures(), patch.host.value, &api::Job::Failure::host) > 0;
    demand(failed_since || std::ranges::count(job->canary().hosts(), patch.host.value) > 0, "halts",
           "{} is patched before the canary of {} has passed", patch.host.value, patch.job.value);
  }
}

// A guest is split from its source's commit until it is whole, refused or lost.
void Conduct::on_commit() const {
  if (rules_.budgets().empty() || amnesia_) return;
  const size_t split = world_.checker.count_split_guests();
  world_.reach("commit under a budget");
  demand(split <= rules_.budgets(0).max_moving(), "budgets", "{} guests are split at once", split);
}

void Conduct::on_reboot_for_patch(const Machine& host) const {
  demand(amnesia_ || host.guests.empty(), "halts",
         "{} was given a guest while its patch command still ran", host.name);
}

}  // namespace ferry::sim
