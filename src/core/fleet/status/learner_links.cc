// What the moves show of how many of them a link can carry (model/link_widths.h).
#include "core/fleet/status/learner.h"

#include <cmath>

#include "core/fleet/planner/pace.h"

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
  LinkWidth::Use use{has_arrived ? 0U : 1U, carried - before, written};
  const Host& source = *move.source;
  const Host& destination = *move.destination;
  if (source.rack() != destination.rack()) {
    cell_.widths.from_racks.add(source.rack(), use);
    cell_.widths.into_racks.add(destination.rack(), use);
  }
  // An older agent tells of no writes, and gives its host's moves no turns.
  if (!figures.has_bytes_sent() && written == 0 && sent > 0) use.most_written = HUGE_VAL;
  use.claimed = from_mbit(source.report->link_mbit());
  cell_.widths.from_hosts.add(source.name(), use);
  use.claimed = from_mbit(destination.report->link_mbit());
  cell_.widths.into_hosts.add(destination.name(), use);
}

void Learner::measure_widths() {
  for (const Migration* move : model_.totals->in_flight) note_use(*move, /*has_arrived=*/false);
  CellWidths& widths = cell_.widths;
  const Time now = model_.now();
  const Duration elapsed = now - std::exchange(widths.sampled_at, now).value_or(now);
  for (LinkWidths* links :
       {&widths.from_racks, &widths.into_racks, &widths.from_hosts, &widths.into_hosts}) {
    links->end_sample(elapsed, now);
  }
}

}  // namespace ferry::fleet
