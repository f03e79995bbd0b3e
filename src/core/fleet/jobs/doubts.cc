#include "core/fleet/jobs/doubts.h"

#include <fmt/format.h>

#include <ranges>
#include <unordered_set>

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/model/host_record.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

bool is_cut_off(const Model& model, const Host& host) {
  return model.silence(host) >= model.settings.quiet_limit || host.report->over_fallback();
}

// Its whole rack is cut off, and not all of that has its level.
bool shares_an_outage(const Model& model, const Host& host) {
  bool has_witness = false;
  for (const auto& [name, other] : model.hosts()) {
    if (other.rack() != host.rack() || other.status->retired) continue;
    if (!is_cut_off(model, other)) return false;
    has_witness |= other.status->recorded.level != host.status->recorded.level;
  }
  return has_witness;
}

bool is_in_use(const Host& host) {
  return !host.holds().any() && !host.report->stays_closed() && !host.status->dead() &&
         !host.status->retired && !(host.status->job && is_down(host));
}

bool clears(const api::Job& later, const api::Job& held) {
  if (later.request().patch_level() != held.request().patch_level() || !later.held().empty()) {
    return false;
  }
  const bool has_passed = later.request().canary_hosts() == 0
                              ? later.longest_patch_s() > 0
                              : later.canary().state() == api::Canary::passed;
  return (has_passed && later.created_at() > held.ended_at()) ||
         (later.state() == api::Job::completed && later.ended_at() > held.ended_at());
}

}  // namespace

void halt_for_harm(Model& model, const Job& roll, const std::string& why) {
  halt(model, roll, why);
  if (roll.record->harm() != why) model.edit(roll).set_harm(why);
}

void limit_hold_from_outside(Model& model, const Job& roll, const std::string& why) {
  std::optional<Time>& since = roll.watch.held_from_outside_since;
  if (why.empty() || roll.state() != api::Job::running || roll.watch.too_early || !has_limit(roll))
    return since.reset();
  if (!since) since = model.awake();
  const Duration limit = std::max<Duration>(model.settings.stuck_job,
                                            std::chrono::seconds(longest_allowed_patch_s(roll)));
  if (model.awake() - *since < limit) return;
  since.reset();
  halt(model, roll, fmt::format("it was held for {:.0f} s, as {}", to_seconds(limit), why));
}

std::string as_doubt_of(const api::Job& other_roll) {
  return fmt::format("in {}, which has the same patch, {}", other_roll.id(), other_roll.held());
}

std::string doubt_of_other_rolls(const Model& model, const Job& roll) {
  const std::string& level = roll.request().patch_level();
  for (const auto& [id, other] : model.jobs()) {
    if (&other != &roll && other.active() && !level.empty() &&
        other.request().patch_level() == level && !other.record->view().held().empty()) {
      return as_doubt_of(other.record->view());
    }
  }
  return "";
}

std::vector<api::PatchTrouble> troubles_with_patches(const Model& model) {
  std::vector<api::PatchTrouble> troubles;
  const auto add = [&](const Host& host, std::string words) -> api::PatchTrouble& {
    api::PatchTrouble& trouble = troubles.emplace_back();
    trouble.set_level(host.status->recorded.level);
    trouble.set_words(std::move(words));
    return trouble;
  };
  for (const Vm* vm : model.totals->troubled) {
    const bool is_lost = vm->status->state == api::Vm::lost;
    const Host& host = is_lost ? host_that_lost(*vm) : vm->host();
    if (!is_lost && !(is_in_use(host) && disobeys(condition_of(*vm)))) continue;
    api::PatchTrouble& trouble =
        add(host, fmt::format("{} {} on {}", vm->name(),
                              is_lost ? "was lost" : "is stopped or unresponsive", host.name()));
    trouble.set_guest(vm->spec->vm());
    trouble.set_is_loss(is_lost);
    if (is_lost) trouble.set_level(*vm->lost_at_level);
  }
  std::set<std::string_view> named{""};
  for (const auto& [name, host] : model.hosts()) {
    const std::string& level = host.status->recorded.level;
    if (!is_cut_off(model, host) || named.contains(level) || !is_in_use(host)) continue;
    if (shares_an_outage(model, host)) continue;
    named.insert(level);
    add(host, name + " is silent or off its main network");
  }
  return troubles;
}

std::string heed_troubles(Model& model, const Job& roll, const api::Command::JobNews& news) {
  if (roll.request().patch_level().empty()) return "";
  const auto& counted = roll.record->counted_losses();
  const std::unordered_set<std::string> known(counted.begin(), counted.end());
  std::string doubt;
  for (const api::PatchTrouble& trouble : news.troubles()) {
    if (!trouble.is_loss()) {
      doubt = trouble.words() + ", with the same patch";
    } else if (!known.contains(trouble.guest())) {
      model.edit(roll).add_counted_losses(trouble.guest());
      if (roll.record->has_heard_of_losses() && has_limit(roll)) {
        halt_for_harm(model, roll, trouble.words());
      }
    }
  }
  if (!roll.record->has_heard_of_losses()) model.edit(roll).set_has_heard_of_losses(true);
  return doubt;
}

void take_over_doubts(const records::Host& from, const std::vector<api::Job>& jobs,
                      records::Host& to) {
  const HostIntent theirs = read_intent(from);
  HostIntent ours = read_intent(to);
  const Attempt& attempt = theirs.attempt;
  if (attempt.stage == Attempt::kPatching || attempt.stage == Attempt::kChecking) {
    const double stamp = std::max(theirs.turned_at, theirs.holds[Hold::kFailure].stamp) + 1e-3;
    const Hold failed{true, stamp, "it changed cells before its patch was known to be good"};
    if (ours.holds.take(Hold::kFailure, failed)) {
      ours.attempt.visit.failure = {};
      ours.attempt.failed_in = ours.attempt.reached();
      ours.attempt.stage = Attempt::kFailed;
      ours.reopening.reset();
    }
  }
  for (const api::Job& roll : jobs) {
    if (roll.held().empty() || (roll.ended_at() == 0 && !roll.halted())) continue;
    const std::string& level = roll.request().patch_level();
    const auto clears_it = [&](const api::Job& later) { return clears(later, roll); };
    const bool has_it_from_roll =
        (attempt.job == roll.id() && attempt.may_have_patch()) || theirs.uncleared_by == roll.id();
    if (level.empty() ? has_it_from_roll
                      : level == from.level() && std::ranges::none_of(jobs, clears_it)) {
      ours.untried_level = level;
      ours.turned_at = std::max({ours.turned_at, theirs.turned_at, roll.ended_at()});
    }
  }
  write_intent(ours, to);
}

std::set<std::string> uncleared_levels(const Model& model) {
  std::set<std::string> levels;
  for (const auto& [id, job] : model.jobs()) {
    const api::Job& held = job.record->view();
    if (job.active() || held.held().empty() || job.request().patch_level().empty()) continue;
    const auto clears_it = [&](const Job& later) { return clears(later.record->view(), held); };
    if (std::ranges::none_of(model.jobs() | std::views::values, clears_it)) {
      levels.insert(job.request().patch_level());
    }
  }
  return levels;
}

}  // namespace ferry::fleet
