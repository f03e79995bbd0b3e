#include "core/fleet/jobs/canaries.h"

#include <ranges>

#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/patching.h"
#include "core/fleet/jobs/places.h"
#include "core/fleet/status/job_views.h"

namespace ferry::fleet {
namespace {

bool claims_trial(const api::Job& part) {
  return part.ended_at() == 0 && part.canary().places().claims_trial();
}

bool has_kind_on_trial(const Job& job) {
  return std::ranges::any_of(job.watch.allowances | std::views::values,
                             &Job::Watch::Allowance::is_on_trial);
}

bool is_claimed_by_earlier_cell(const Model& model, const Job& job) {
  for (const std::string& cell : job.record->view().cells()) {
    if (cell == model.leadership.cell.value) break;
    const api::Job* part = find(job.watch.other_parts, cell);
    if (part && claims_trial(*part)) return true;
  }
  return false;
}

// Cells that try the same kind keep to their order anyway (guard.cc).
bool have_other_cells_given_way(const Job& job, const std::string& hardware) {
  const auto parts = job.watch.other_parts | std::views::values;
  const auto tries_another_kind = [&](const api::Job& part) {
    return std::ranges::count(part.canary().trying(), hardware) < part.canary().trying_size();
  };
  // A cell whose part is late may have a forgotten canary.
  if (std::ssize(parts) + 1 < job.record->view().cells_size()) return false;
  if (std::ranges::any_of(parts, claims_trial)) return false;
  const std::optional<Time>& since = job.watch.claims_trial_since;
  return std::ranges::none_of(parts, tries_another_kind) ||
         (since && job.watch.news_at >= *since + kNewsTakes);
}

}  // namespace

bool claim_trial(const Model& model, const Job& job) {
  const bool is_ready = std::exchange(job.watch.has_canary_ready, false);
  std::optional<Time>& since = job.watch.claims_trial_since;
  if (has_kind_on_trial(job) || (is_ready && !is_claimed_by_earlier_cell(model, job))) {
    since = since.value_or(model.now());
  } else {
    since.reset();
  }
  return since.has_value();
}

bool take_place(const Job& job, const std::string& hardware) {
  const auto found = job.watch.allowances.find(hardware);
  if (found == job.watch.allowances.end()) return true;
  Job::Watch::Allowance& kind = found->second;
  if (kind.to_patch == 0) return false;
  if (kind.as_canaries && !kind.is_on_trial) {
    if (has_kind_on_trial(job)) return false;
    job.watch.has_canary_ready = true;
    if (job.has_other_parts() && !have_other_cells_given_way(job, hardware)) return false;
    kind.is_on_trial = true;
  }
  --kind.to_patch;
  return true;
}

bool is_turn_needed_by_canary(const Job& job) {
  return std::ranges::any_of(job.watch.other_parts | std::views::values, [](const api::Job& part) {
    return claims_trial(part) && !is_through(part) &&
           (!part.after_cell().empty() || part.turn_has_passed());
  });
}

bool may_be_forgotten_canary(const Model& model, const Host& host) {
  return is_unheard_since_restore(model, host) && host.phase() <= Phase::EMPTYING &&
         !host.status->declared_dead && !host.status->retired;
}

bool counts_as_forgotten_canary(const Model& model, const Job& job, const Host& host) {
  if (!may_be_forgotten_canary(model, host)) return false;
  const auto* kind = find(job.watch.allowances, hardware_of(host));
  return kind && kind->as_canaries;
}

}  // namespace ferry::fleet
