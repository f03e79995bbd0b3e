#include "core/fleet/jobs/prospects.h"

#include <fmt/format.h>

#include <cmath>

#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/planner/pace.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/learner.h"
#include "core/fleet/status/routes.h"
#include "wire/disks.h"

namespace ferry::fleet {
namespace {

// A host that has failed a guest stays behind those that it has yet to try, however long ago.
constexpr Risk kRiskOfRetry{.tries = 2};
// The slowest that a sound host reserves memory.
constexpr double kSecondsToReserveGib = 3;
// Another move of the same source takes about this long to show which end of a path is slow.
constexpr Duration kTimeToTellEnds = 10s;
constexpr uint32_t kVainRedials = 3;
// Shorter moves show how long orders take, and not how quickly their source sends.
constexpr double kSecondsToShowRate = 3;
// No move waits for one that has stood for so long. One that yields stands for under 3 s.
constexpr Duration kLongestStand = 10s;
// Nor does any wait so near the end of its window, since a guest that misses that has to stay.
constexpr double kLastSecondsOfWindow = 30;

double gib_being_reserved(const Host& destination) {
  double gib = 0;
  for (const Migration* migration : *destination.migrations) {
    if (migration->destination != &destination || migration->status->committed) continue;
    gib += to_bytes(migration->spec.vm().pages()) / kGiB;
  }
  // A host reports the size, which may be so large that the time would overflow.
  return std::min(gib, 1e4);
}

// The most moves that either host has had at once, if they are enough to keep it busy, or else 0.
// In such a crowd a move is not stuck while the queue at its destination gets shorter.
size_t watch_crowd(const Model& model, const Migration& migration) {
  constexpr size_t kCrowd = 8;
  Migration::Patience& patience = migration.patience;
  const auto& at_destination = *migration.destination->migrations;
  size_t& crowd = patience.largest_crowd;
  crowd = std::max({crowd, at_destination.size(), migration.source->migrations->size()});
  if (crowd < kCrowd) return 0;
  const size_t queue = std::ranges::count_if(
      at_destination, [](const Migration* other) { return !other->status->committed; });
  if (queue < patience.shortest_queue) {
    patience.shortest_queue = queue;
    patience.last_healthy_at = model.awake();
  }
  return crowd;
}

// The first step of its preparation that a move has yet to take. A destination dials only once its
// guest has started, so until then the path has not been tried.
wire::Reason why_not_ready(const Migration& migration) {
  const wire::MigrationReport* destination = migration.progress->destination;
  const std::string name = migration.destination->name();
  if (destination == nullptr) {
    const bool is_sources_turn =
        !migration.progress->source ||
        (migration.intent->ours() && migration.intent->destination_ordered_at == 0);
    return is_sources_turn ? because(wire::SOURCE_SLOW, migration.source->name())
                           : because(wire::DESTINATION_SLOW, name);
  }
  if (is_stuck(*destination) || destination->epoch() > 0) {
    return because(wire::PATH_FAILED,
                   "the hosts did not reach each other in time" +
                       (is_stuck(*destination) ? ": " + destination->obstacle() : ""));
  }
  const wire::Cause step = destination->hindrance();
  const bool is_known = step == wire::START_SLOW || step == wire::RESERVATION_SLOW;
  return because(is_known ? step : wire::DESTINATION_SLOW, name);
}

// Reserving memory is the one step whose time follows the size of a guest, and no report tells how
// far it has got. A destination that has yet to connect may not have named the step.
bool may_be_reserving(const Model& model, const Migration& migration) {
  const wire::MigrationReport* report = migration.progress->destination;
  if (report == nullptr || report->stuck_for_ms() > 0 ||
      !migration.destination->status->reachable) {
    return false;
  }
  const wire::Cause step = report->hindrance();
  if (step != wire::RESERVATION_SLOW && (step != wire::NO_CAUSE || report->epoch() > 0))
    return false;
  // A destination reserves memory for one guest after another, and this may be the last.
  Migration::Patience& patience = migration.patience;
  double& gib = patience.most_gib_being_reserved;
  gib = std::max(gib, gib_being_reserved(*migration.destination));
  if (!patience.reserving_since) patience.reserving_since = model.awake();
  return to_seconds(model.awake() - *patience.reserving_since) <
         kSecondsToReserveGib * gib * (1 + (*migration.vm)->attempts->failed);
}

// Why to abort a move that has not committed, even if there is nowhere better for its guest. Empty
// while it is still worth waiting for.
wire::Reason why_stuck(const Model& model, const Migration& migration) {
  const Progress& progress = *migration.progress;
  Migration::Patience& patience = migration.patience;
  const bool heard =
      migration.source->status->reachable && migration.destination->status->reachable;
  if (progress.destination && is_barred(*progress.destination))
    return because(wire::PATH_FAILED, progress.destination->obstacle());
  const bool is_precopying = progress.figures.bytes_done() > 0;
  // A path may connect again and again, and never carry a page.
  const bool only_redials =
      !is_precopying && migration.intent->released && progress.figures.pauses() >= kVainRedials;
  const bool waits_in_vain =
      progress.destination && (is_stuck(*progress.destination) || only_redials);
  if ((heard && progress.source && progress.source->ready() && !waits_in_vain) ||
      (heard && migration.intent->awaits_approval && migration.intent->has_shown_domain) ||
      (!is_precopying && may_be_reserving(model, migration))) {
    patience.last_healthy_at = model.awake();
  }
  const size_t crowd = is_precopying ? 0 : watch_crowd(model, migration);
  const Duration stuck = model.awake() - patience.last_healthy_at;

  if (is_precopying) {
    // Local disks may have taken hours, and are worth as long a wait.
    const double began_at = progress.figures.copy_began_at();
    const bool is_worth_more = wire::moves_disks(migration.spec) && began_at > 0 &&
                               2 * to_seconds(stuck) < model.unix_time() - began_at;
    if (stuck < model.settings.stuck_precopy || is_worth_more) return {};
    return because(wire::PATH_FAILED, "its pre-copy phase was cut for too long");
  }
  // A host with a crowd may only be short of CPU. To abort them all would give it, or another host,
  // the same work again.
  for (const Host* host : {migration.destination, migration.source}) {
    if (host->status->missed && !model.cell->isolated &&
        (crowd == 0 || model.silence(*host) > model.settings.stuck_prepare)) {
      return because(wire::HOST_SILENT, host->name());
    }
  }
  // Starting a guest's process is real work, and connecting is not.
  const bool is_starting =
      progress.destination && progress.destination->hindrance() == wire::START_SLOW;
  const Duration allowance =
      model.settings.stuck_prepare * (is_starting ? 2 : 1) + from_seconds(2 * crowd);
  // The limit grows with each attempt, so that hosts which are merely slow succeed in the end. A
  // path that refuses every connection gets no more time for what others did.
  const bool is_cut = waits_in_vain && !progress.destination->connects() && crowd == 0 &&
                      find_path(model, migration) == nullptr;
  if (stuck <= allowance * (is_cut ? 1 : 1 + (*migration.vm)->attempts->failed)) return {};
  return why_not_ready(migration);
}

double bytes_left(const Migration& migration) {
  const api::Migration& figures = migration.progress->figures;
  const double total =
      figures.bytes_total() > 0 ? figures.bytes_total() : to_bytes(migration.spec.vm().pages());
  return std::max(total - figures.bytes_done(), 0.0);
}

// Whether another move of its source is telling, or has told, what that source can do.
bool has_other_witness(const Model& model, const Migration& migration) {
  const auto is_witness = [&](const Migration* other) {
    return other->source == migration.source && other->destination != migration.destination &&
           !is_parked(*other);
  };
  const auto& paths = model.experience->paths;
  for (auto entry = paths.lower_bound({migration.source->id, ""});
       entry != paths.end() && entry->second.source == migration.source; ++entry) {
    const PathExperience& path = entry->second;
    const bool is_unexplained = path.slow.rate > 0 && path.slow.source_showed == 0;
    if (is_unexplained && path.destination != migration.destination) return true;
  }
  return std::ranges::any_of(*migration.source->migrations, is_witness);
}

// How long the move would take if it began again elsewhere, by what its source has lately reached
// with sound hosts; 0 if that is not known. The planner goes by the best that the cell has seen.
double seconds_to_send_again(const Migration& migration) {
  const Departures::Sum shown = migration.source->experience->departures.sum([&](const Host& to) {
    return &to != migration.destination && to.experience->receives.rate == 0;
  });
  if (shown.seconds < kSecondsToShowRate || shown.bytes == 0) return 0;
  return (migration.progress->figures.bytes_done() + bytes_left(migration)) / shown.rate();
}

// How much of its source's link a pre-copy takes, if that source has lately shown that it can send
// far more. Its guest must be calm, since the next move will take some of its rate too.
double used_share(const Migration& migration) {
  constexpr double kMostShare = 0.6;
  constexpr double kLeastShare = 1.0 / 3;  // in case the source is what has become slow
  constexpr double kCalmWrites = 0.25;     // of its move's rate
  const double written = migration.progress->written_bytes_per_s;
  const double rate = std::max(migration.speedometer->rate, migration.speedometer->smooth_rate);
  if (migration.status->committed || written == 0 || written > kCalmWrites * rate) return 1;
  const Departures::Sum shown =
      migration.source->experience->departures.sum([](const Host&) { return true; });
  if (shown.seconds < kSecondsToShowRate || rate > kMostShare * shown.rate()) return 1;
  return std::max(rate / shown.rate(), kLeastShare);
}

Pace pace_of(const Layout& layout, const Migration& migration) {
  return pace_of(layout, migration.source->index_in_plan, migration.destination->index_in_plan,
                 kNone);
}

}  // namespace

void add_experience(const Model& model, Layout& layout) {
  const CellExperience& cell = *model.experience;
  layout.usual_mbit = cell.has_second_source ? to_mbit(cell.best_rate) : 0;
  layout.crossings_are_slow = cell.crossings.are_slow();
  if (cell.best_rate > 0) layout.unclaimed_mbit = to_mbit(cell.best_rate);
  for (const auto& [name, host] : model.hosts()) {
    Layout::Host& entry = layout.hosts[host.index_in_plan];
    entry.sent_mbit = to_mbit(host.experience->sends.rate);
    entry.received_mbit = to_mbit(host.experience->receives.rate);
    entry.risk = std::max(risk_of_outages(host.outages->share_down(model.awake())),
                          host.experience->refusals.risk(model.awake()));
    if (const auto uplink = cell.starved_uplinks.find(host.rack());
        uplink != cell.starved_uplinks.end()) {
      layout.racks[entry.rack].sent_mbit = to_mbit(uplink->second.out);
      layout.racks[entry.rack].received_mbit = to_mbit(uplink->second.in);
    }
    if (const auto uplink = cell.narrow_uplinks.find(host.rack());
        uplink != cell.narrow_uplinks.end()) {
      layout.racks[entry.rack].narrow_out_mbit = to_mbit(uplink->second.out.rate());
      layout.racks[entry.rack].narrow_in_mbit = to_mbit(uplink->second.in.rate());
    }
  }
  for (const auto& [names, path] : cell.paths) {
    // A source that seems slow shows by another path whether it is.
    const bool is_untold = path.slow.rate > 0 && path.source->experience->sends.rate > 0;
    layout.hosts[path.source->index_in_plan].paths.push_back(
        {path.destination->index_in_plan, to_mbit(path.slow.rate),
         std::max(path.failures.risk(model.awake()), is_untold ? kRiskOfRetry : Risk())});
  }
}

void add_experience(const Model& model, const Vm& vm, Layout::Guest& guest) {
  for (const auto& [host, setbacks] : vm.attempts->tried) {
    guest.tried.push_back(
        {host->index_in_plan, std::max(kRiskOfRetry, setbacks.risk(model.awake()))});
  }
}

void add_experience(const Model& model, const Migration& migration, Layout::Flow& flow) {
  const Progress& progress = *migration.progress;
  if (migration.spec.mode() == wire::HYBRID) {
    flow.written_mbit =
        to_mbit(progress.written_bytes_per_s > 0 ? progress.written_bytes_per_s
                                                 : *(*migration.vm)->written_bytes_per_s);
  }
  flow.used_share = used_share(migration);
  const Job* job = model.job_of(migration);
  // Local disks come first, and may take hours. Their copy heeds no turns, and nobody waits for it.
  const bool copies_memory = wire::moves_disks(migration.spec) ? progress.pages_sent > 0
                                                               : progress.figures.bytes_done() > 0;
  flow.window_closes = job && window_left_s(model, *job) <= kLastSecondsOfWindow;
  flow.takes_turns = copies_memory && !is_handover_held(model, migration) &&
                     model.now() - progress.progressed_at() < kLongestStand && !flow.window_closes;
  flow.is_committed = migration.status->committed;
  flow.started_at = progress.figures.started_at();
  flow.precedence = migration.intent->precedence;
}

bool is_handover_held(const Model& model, const Migration& migration) {
  if (migration.status->committed) return false;
  const Job* job = model.job_of(migration);
  return !may_receive(model, *migration.destination, job) ||
         (job && window_left_s(model, *job) <= 0);
}

Time last_progress(const Model& model, const Migration& migration) {
  const Progress& progress = *migration.progress;
  return is_handover_held(model, migration) ? progress.advanced_at : progress.progressed_at();
}

double seconds_left(const Model& model, const Layout& layout, const Migration& migration) {
  const double measured = migration.speedometer->rate;
  const double rate = measured > 0 ? measured : from_mbit(pace_of(layout, migration).mbit);
  // A move that has stood still for some time is expected to stand for as long again.
  const double still_s = migration.status->committed
                             ? migration.progress->figures.paused_for_s()
                             : to_seconds(model.awake() - migration.patience.last_healthy_at);
  return still_s + bytes_left(migration) / rate;
}

std::optional<Doubt> doubt_about(const Model& model, const Layout& layout,
                                 const Migration& migration) {
  if (migration.status->committed || !migration.status->abort_reason.empty() ||
      migration.yields()) {
    return std::nullopt;
  }
  const Pace pace = pace_of(layout, migration);
  const double done = migration.progress->figures.bytes_done();
  const double left = bytes_left(migration);
  const Duration still = model.awake() - migration.patience.last_healthy_at;
  const std::string& name = migration.destination->name();
  // What it costs to start again, whatever the guest's size.
  const double restart_s = to_seconds(model.settings.stuck_prepare);
  // The planner's times are for all of a guest's memory, but only its data will be sent.
  const double scale = to_bytes(migration.spec.vm().pages()) / std::max(done + left, 1.0);
  // Each time that a guest starts again, the gain must be twice as clear, so that it can't bounce.
  const double margin = std::exp2(std::min((*migration.vm)->attempts->failed, 30U));

  if (done > 0 && to_seconds(still) > restart_s) {
    const double stay_s = to_seconds(still) + left / from_mbit(pace.mbit);
    return Doubt{
        (stay_s - restart_s) / margin * scale,
        fmt::format("its pre-copy to {} was cut, and another host should be quicker", name)};
  }
  if (!pace.is_slow()) return std::nullopt;
  // Its hosts are called slow for what they did earlier, and this move may be doing better.
  const double rate = std::max(from_mbit(pace.mbit), migration.speedometer->smooth_rate);
  double stay_s = left / rate;
  const PathExperience* path = find_path(model, migration);
  if (migration.destination->experience->receives.rate == 0 && path &&
      path->slow.source_showed == 0) {
    // The source may be the slow end, and would then have to send what it has sent all over again.
    if (model.awake() - path->slow.began_at < kTimeToTellEnds ||
        has_other_witness(model, migration)) {
      return std::nullopt;
    }
    stay_s -= done / rate;
  }
  const double worth_s = (stay_s - restart_s) / (2 * margin);
  if (seconds_to_send_again(migration) >= worth_s) return std::nullopt;
  return Doubt{worth_s * scale,
               fmt::format("pages reached {} at only {:.0f} Mbit/s, and another host should be "
                           "quicker",
                           name, std::ceil(to_mbit(rate)))};
}

void abort_stuck_migrations(Model& model) {
  for (const Migration* migration : model.totals->in_flight) {
    if (migration->status->committed) continue;
    wire::Reason reason = why_stuck(model, *migration);
    if (!reason.empty()) abort_migration(model, *migration, std::move(reason));
  }
}

}  // namespace ferry::fleet
