// What the moves show of how many of them a link can carry (model/link_widths.h).
#include "core/fleet/status/learner.h"

#include <cmath>

namespace ferry::fleet {
namespace {

// A shorter pause is probably a stream being replaced.
constexpr double kLongPauseS = 2;

// A move has its place from its release, so that the waits between short moves count too.
bool takes_a_place(const Migration& move) {
  const api::Migration& figures = move.progress->figures;
  return !move.status->one_sided && move.source->status->steady &&
         move.destination->status->steady &&
         (figures.bytes_done() > 0 ? figures.paused_for_s() < kLongPauseS : move.intent->released);
}

}  // namespace

void Learner::note_use(const Migration& move, bool has_arrived) {
  const api::Migration& figures = move.progress->figures;
  const double sent =
      std::max(figures.bytes_sent(), has_arrived ? figures.bytes_total() : figures.bytes_done());
  double& carried = move.speedometer.value_.carried;
  const double before = std::exchange(carried, std::max(carried, sent));
  // A new leader's first count says nothing of when those pages went.
  if (!takes_a_place(move) || (before == 0 && !move.released_at)) return;
  // Any move beside it would stall a guest that is split throughout.
  const double written =
      move.spec.mode() == wire::HYBRID ? move.progress->written_bytes_per_s : HUGE_VAL;
  const LinkWidth::Use use{has_arrived ? 0U : 1U, carried - before, written};
  if (move.source->rack() == move.destination->rack()) return;
  cell_.widths.from_racks.add(move.source->rack(), use);
  cell_.widths.into_racks.add(move.destination->rack(), use);
}

void Learner::measure_widths() {
  for (const Migration* move : model_.totals->in_flight) note_use(*move, /*has_arrived=*/false);
  CellWidths& widths = cell_.widths;
  const Time now = model_.now();
  const Duration elapsed = now - std::exchange(widths.sampled_at, now).value_or(now);
  widths.from_racks.end_sample(elapsed, now);
  widths.into_racks.end_sample(elapsed, now);
}

}  // namespace ferry::fleet
