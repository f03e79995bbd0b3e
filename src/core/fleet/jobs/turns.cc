#include "core/fleet/jobs/turns.h"

#include <ranges>

#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/patching.h"
#include "core/fleet/jobs/places.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/status/job_views.h"

namespace ferry::fleet {
namespace {

constexpr Duration kNewsLasts = 3s;
constexpr Duration kLongestIdle = 12s;

// A cell with nothing to do may be through before its own turn has come.
void take_turn(Model& model, const Job& job) {
  std::string cell = job.record->view().after_cell();
  if (cell.empty()) return;
  for (size_t left = job.watch.other_parts.size(); left > 0 && !cell.empty(); --left) {
    const api::Job* part = find(job.watch.other_parts, cell);
    if (part == nullptr || !has_had_its_turn(*part)) return;
    cell = part->after_cell();
  }
  if (cell.empty()) model.edit(job).mutable_view()->clear_after_cell();
}

// A cell has work again if a host is retried after its turn. Its share is another's by then, so it
// waits until no other cell is at work, and they must have heard that it waits. Of two that wait,
// the earlier goes first, unless it has stood idle since the other did.
void take_another_turn(Model& model, const Job& job) {
  const api::Job& view = job.record->view();
  std::optional<Time>& since = job.watch.asks_for_turn_since;
  if (!view.turn_has_passed() || view.part_is_through()) return since.reset();
  if (!since) since = model.now();
  if (!has_news(model, job) || job.watch.news_at < *since + kNewsTakes) return;
  bool is_later = false;
  for (const std::string& cell : view.cells()) {
    is_later |= cell == model.leadership.cell.value;
    const api::Job* part = find(job.watch.other_parts, cell);
    if (part == nullptr || is_through(*part)) continue;
    const uint32_t own = job.watch.idle_turns;
    const bool comes_after = part->idle_turns() == own ? is_later : part->idle_turns() > own;
    if (!part->turn_has_passed() || !comes_after) return;
  }
  model.edit(job).mutable_view()->clear_turn_has_passed();
  since.reset();
}

bool is_idle(const Model& model, const Job& job) {
  if (!job.may_start_moves() || !job.watch.progress_at ||
      model.awake() - *job.watch.progress_at < kLongestIdle) {
    return false;
  }
  const auto is_out_of_reach = [&](const Host* host) {
    return host->phase() <= Phase::EMPTYING &&
           (!host->status->reachable || host->is_on_fallback() || !host->status->blocker.empty() ||
            is_put_off(model, job, *host));
  };
  // The next cell would take a second canary.
  const auto needs_turn = [&](const Host* host) {
    return counts_as_down(model, job, *host) || (host->is_soaking() && has_untried_patch(*host));
  };
  const auto takes_share = [&](const Migration* move) {
    const bool is_cut = !move->source->status->reachable || !move->destination->status->reachable;
    return model.job_of(*move) == &job && (job.request().max_in_flight() > 0 || !is_cut);
  };
  return (job.watch.awaits_place || hosts_down_out_of_turn(job) > 0 ||
          std::ranges::any_of(job.status->hosts, is_out_of_reach)) &&
         std::ranges::none_of(job.status->hosts, needs_turn) &&
         std::ranges::none_of(model.totals->in_flight, takes_share);
}

void pass_idle_turn(Model& model, const Job& job) {
  if (!is_turn_awaited(job) || !is_idle(model, job)) return;
  model.edit(job).mutable_view()->set_turn_has_passed(true);
  uint32_t& own = job.watch.idle_turns;
  for (const auto& [cell, part] : job.watch.other_parts) own = std::max(own, part.idle_turns());
  ++own;  // so that it is the last in line
}

}  // namespace

bool needs_news(const Model& model, const Job& job) {
  return job.has_other_parts() ||
         (model.settings.has_other_cells && !job.request().patch_level().empty());
}

bool has_news(const Model& model, const Job& job) {
  return !needs_news(model, job) ||
         (job.watch.news_at && model.now() - *job.watch.news_at < kNewsLasts);
}

bool has_had_its_turn(const api::Job& part) { return is_through(part) || part.turn_has_passed(); }

bool is_turn_awaited(const Job& job) {
  const auto awaits_turn = [](const api::Job& part) {
    return !is_through(part) && (!part.after_cell().empty() || part.turn_has_passed());
  };
  return job.record->takes_turns() &&
         (!job.watch.news_at ||
          std::ranges::any_of(job.watch.other_parts | std::views::values, awaits_turn));
}

uint32_t hosts_down_out_of_turn(const Job& job) {
  if (!job.record->was_restored()) return 0;
  uint64_t down = 0;
  for (const auto& [cell, part] : job.watch.other_parts) {
    if (!part.after_cell().empty() || part.turn_has_passed()) down += part.hosts_down();
  }
  return std::min<uint64_t>(down, job.watch.width);
}

void take_turns(Model& model, const Job& job) {
  pass_idle_turn(model, job);
  take_turn(model, job);
  take_another_turn(model, job);
}

}  // namespace ferry::fleet
