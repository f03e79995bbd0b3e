#include "fleet/progress.h"

#include <cmath>

#include "fleet/events.h"

namespace ferry::fleet {
namespace {

using View = api::Migration;

constexpr Duration kSampleTime = 200ms;

void sample_rate(const Inventory& inventory, Migration& migration, double bytes) {
  if (bytes != migration.view().bytes_done()) migration.progress_at = inventory.now;
  const Duration elapsed = inventory.now - migration.sampled_at;
  if (migration.sampled_bytes > 0) {
    if (elapsed < kSampleTime) return;
    migration.bytes_per_s = std::max(0.0, bytes - migration.sampled_bytes) / to_seconds(elapsed);
  }
  migration.sampled_at = inventory.now;
  migration.sampled_bytes = bytes;
}

View::State state_from_sides(const Inventory& inventory, const Migration& migration) {
  const Migration::Side& source = migration.source;
  const Migration::Side& destination = migration.destination;
  if (!migration.committed()) {
    return source.seen || destination.seen ? View::preparing : migration.view().state();
  }
  // Most likely they share a switch, and it is down.
  if (inventory.silence(*source.host) >= inventory.settings.silence_limit &&
      inventory.silence(*destination.host) >= inventory.settings.silence_limit) {
    return View::paused;
  }
  // The destination knows best, unless it has not started the guest or can't be heard.
  const bool started = destination.listed && destination.listed->committed();
  const bool source_heard = source.listed && inventory.reachable(*source.host);
  const Migration::Side& witness =
      started && (inventory.reachable(*destination.host) || !source_heard) ? destination : source;
  if (!witness.listed) return std::max(migration.view().state(), View::handover);
  switch (witness.listed->state()) {
    case wire::PAUSED:
      return View::paused;
    case wire::RECONCILING:
      return View::reconciling;
    case wire::TRANSFERRING:
      return View::postcopy;
    default:
      return started ? View::postcopy : View::handover;
  }
}

// Only the destination knows it, and its word may come after the source's has ended the migration.
void note_stall(Inventory& inventory, Migration& migration, double stall_s) {
  const double more_s = stall_s - migration.view().stall_s();
  if (more_s <= 0) return;
  migration.record.mutable_view()->set_stall_s(stall_s);
  if (!migration.ended()) return;
  inventory.save(migration);
  if (Job* job = find(inventory.jobs, JobId(migration.spec().job()))) {
    job->record.mutable_view()->set_stall_s(job->record.view().stall_s() + more_s);
    inventory.save(*job);
  }
}

}  // namespace

void note_figures(Inventory& inventory, Migration& migration, const wire::MigrationReport& report) {
  View& view = *migration.record.mutable_view();
  view.set_epoch(std::max<uint32_t>(view.epoch(), report.epoch()));
  view.set_pauses(std::max(view.pauses(), report.pauses()));
  view.set_stale_frames(std::max<uint32_t>(view.stale_frames(), report.stale_frames()));
  note_stall(inventory, migration, static_cast<double>(report.stall_us()) / 1e6);
  if (migration.ended()) return;

  const bool from_destination = report.role() == wire::DESTINATION;
  if (from_destination || !inventory.reachable(*migration.destination.host)) {
    view.set_paused_for_s(static_cast<double>(report.paused_for_ms()) / 1e3);
  }
  if (report.data_pages() > 0) view.set_bytes_total(to_bytes(report.data_pages()));
  if (!from_destination) return;

  sample_rate(inventory, migration, to_bytes(report.data_pages_arrived()));
  view.set_bytes_done(to_bytes(report.data_pages_arrived()));
  view.set_pages_missing(report.pages_missing());
  view.set_blocked_vcpus(report.blocked_vcpus());
  view.clear_page_map();
  for (const char held : report.page_map()) view.add_page_map(static_cast<uint8_t>(held));
}

void note_missing(Inventory& inventory, Migration& migration, const wire::Outcome& outcome) {
  if (outcome.role() != wire::DESTINATION) return;
  View& view = *migration.record.mutable_view();
  view.set_pages_missing(outcome.pages_missing());
  view.mutable_missing_ranges()->Assign(outcome.missing_ranges().begin(),
                                        outcome.missing_ranges().end());
  inventory.save(migration);
}

void update_state(Inventory& inventory, Migration& migration) {
  const View::State state = state_from_sides(inventory, migration);
  if (state == migration.view().state()) return;
  migration.record.mutable_view()->set_state(state);
  inventory.changed = true;
  announce(inventory, migration);
}

void measure_uplinks(Inventory& inventory) {
  std::map<std::string_view, std::pair<double, double>> loads;
  for (const Migration* migration : inventory.in_flight) {
    if (inventory.now - migration->progress_at > 2 * kSampleTime) continue;
    const double rate = migration->bytes_per_s;
    inventory.peak_flow_bytes_per_s = std::max(inventory.peak_flow_bytes_per_s, rate);
    const std::string& from = migration->source.host->record.rack();
    const std::string& to = migration->destination.host->record.rack();
    if (from == to) continue;
    loads[from].first += rate;
    loads[to].second += rate;
  }
  for (const auto& [name, load] : loads) {
    double& peak = inventory.racks[std::string(name)].peak_bytes_per_s;
    peak = std::max({peak, load.first, load.second});
  }
}

// One more than it has been seen to serve at full speed: that one either raises the peak, or shows
// that the uplink is full.
uint32_t uplink_flows(const Inventory& inventory, const std::string& name) {
  const Rack* rack = find(inventory.racks, name);
  if (rack == nullptr || inventory.peak_flow_bytes_per_s == 0) return 2;
  const auto served = std::lround(rack->peak_bytes_per_s / inventory.peak_flow_bytes_per_s);
  return std::max<uint32_t>(served, 1) + 1;
}

}  // namespace ferry::fleet
