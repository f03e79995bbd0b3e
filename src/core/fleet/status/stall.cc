#include "core/fleet/status/stall.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace ferry::fleet {
namespace {

bool has_just_ended(const Model& model, double ended_at) {
  return model.unix_time() - ended_at < to_seconds(model.settings.silence_limit);
}

// A source often tells of the end first. The figure is then no older than that of a move in flight.
bool is_on_its_way(const Model& model, const Migration& move) {
  return has_just_ended(model, move.status->ended_at) && move.destination->status->reachable &&
         move.status->unmeasured_stall_s <= to_seconds(model.settings.silence_limit);
}

uint32_t less_those_on_their_way(uint32_t sum_s, const Model& model, std::string_view job,
                                 const Vm* vm) {
  for (const auto& [ended_at, id] : model.totals->history | std::views::reverse) {
    if (sum_s == 0 || !has_just_ended(model, ended_at)) break;
    const Migration& move = *find(model.migrations(), id);
    if (move.spec.job() == job && (!vm || move.spec.vm().vm() == vm->id) &&
        is_on_its_way(model, move)) {
      sum_s -= std::min(sum_s, move.status->unmeasured_stall_s);
    }
  }
  return sum_s;
}

}  // namespace

double figures_age_s(const Model& model, const Migration& migration) {
  const Host& destination = *migration.destination;
  if (migration.status->ended() || destination.status->reachable) return 0;
  const double since_start_s =
      std::max(0.0, model.unix_time() - migration.progress->figures.started_at());
  if (destination.status->as_of == 0) return since_start_s;  // the figures are the store's
  // Rounded up, since the last report was already of some age when it was read.
  return std::min(since_start_s, std::ceil(to_seconds(model.silence(destination))));
}

double unmeasured_stall_s(const Model& model, const Migration& migration) {
  if (migration.status->ended()) {
    return is_on_its_way(model, migration) ? 0 : migration.status->unmeasured_stall_s;
  }
  if (!migration.status->committed && migration.source->status->reachable) return 0;
  // Between the source's commit and the destination's start, the guest runs nowhere.
  const Progress& progress = *migration.progress;
  const bool started = progress.destination && progress.destination->committed();
  return std::max(figures_age_s(model, migration), started ? 0 : progress.figures.paused_for_s());
}

uint32_t unmeasured_stall_s(const Model& model, const Job& job) {
  return less_those_on_their_way(job.record->unmeasured_stall_s(), model, job.id, nullptr);
}

uint32_t unmeasured_stall_s(const Model& model, const Vm& vm, const api::VmInJob& entry) {
  return less_those_on_their_way(entry.unmeasured_stall_s(), model, entry.job(), &vm);
}

uint32_t with_change(uint32_t sum_s, const MigrationStatus& before, const MigrationStatus& now) {
  return saturated<uint32_t>(static_cast<double>(sum_s) + now.unmeasured_stall_s -
                             before.unmeasured_stall_s);
}

}  // namespace ferry::fleet
