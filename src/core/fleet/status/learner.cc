#include "core/fleet/status/learner.h"

#include <cmath>
#include <unordered_map>
#include <unordered_set>

#include "core/fleet/planner/links.h"
#include "wire/disks.h"

namespace ferry::fleet {
namespace {

constexpr Duration kShortestReading = 500ms;
constexpr double kSmoothingS = 10;
// A move is slow only after so many slow readings in a row, over so long.
constexpr int kReadingsToShowSpeed = 3;
constexpr Duration kTimeToShowSpeed = 3s;
// Rates that differ by less count as the same, since a move's varies.
constexpr double kClearly = 2;
// If a host is quick later than this after a slow move, it may just have got better.
constexpr Duration kTimeToCompare = 60s;
// Then a slow host is tried again, or nobody would ever learn that it has been mended.
constexpr Duration kSlownessLasts = 30min;
// A sparse guest's move also spends time on its holes, which its count of pages leaves out.
constexpr double kHoleBytesPerS = 100.0 * kGiB;
// Failures that have nothing else in common are put down to their destination. A roll needs as
// many to fail a patched host, so that host must not be avoided sooner.
constexpr size_t kFailuresToShowHabit = 3;

std::pair<uint64_t, uint64_t> boots_of(const Host& source, const Host& destination) {
  return {source.status->recorded.incarnation, destination.status->recorded.incarnation};
}

// Whether its speed says something of its hosts, rather than of an outage or a detour. A pause
// makes only one slow reading. Local disks go at their storage's pace.
bool runs_freely(const Migration& move) {
  const wire::MigrationReport* report = move.progress->destination;
  return report && !move.status->one_sided && move.source->status->steady &&
         move.destination->status->steady && !report->fallback() && !report->small_segments() &&
         report->forwarder().empty() && !move.progress->lacks_memory() &&
         !move.progress->passes_zeros() && !wire::moves_disks(move.spec);
}

// Pages that are sent a second time are not in the count that rates are read from.
bool may_be_recopying(const Migration& move) {
  const api::Migration& figures = move.progress->figures;
  const double left = figures.bytes_total() - figures.bytes_done();
  if (move.spec.mode() != wire::HYBRID) return false;
  return move.status->committed ? to_bytes(figures.pages_missing()) > 1.25 * left
                                : left < 0.1 * figures.bytes_total();
}

// A move at this rate shows that its hosts can do better than a slow path did. One that is itself
// slow shows nothing, unless it is far quicker.
double rate_that_clears(const Model& model, const PathExperience& path) {
  const double usual = expected_rate(model, *path.source, *path.destination) / kClearly;
  const double slow = std::max(path.slow.source_rate, path.source->experience->sends.rate);
  return std::clamp(usual, kClearly * slow, kGrey * slow);
}

}  // namespace

// The links that the moves under way share.
struct Learner::Traffic {
  std::unordered_set<const Host*> hidden_senders, hidden_receivers;  // see may_be_recopying()
  std::unordered_map<std::string_view, int> leaving, entering;       // moves, by rack
};

double expected_rate(const Model& model, const Host& source, const Host& destination) {
  const CellExperience& cell = *model.experience;
  const double claimed =
      from_mbit(slower(source.report->link_mbit(), destination.report->link_mbit()));
  // Moves may be bound by CPU everywhere, far below what their links could carry.
  return claimed == 0 || cell.has_second_source ? slower(claimed, cell.best_rate) : claimed;
}

const PathExperience* find_path(const Model& model, const Migration& move) {
  const auto found = model.experience->paths.find({move.source->id, move.destination->id});
  return found == model.experience->paths.end() ? nullptr : &found->second;
}

PathExperience& Learner::path_of(const Migration& move) {
  return cell_.paths
      .try_emplace({move.source->id, move.destination->id},
                   PathExperience{move.source, move.destination})
      .first->second;
}

void Learner::tick() {
  Traffic traffic;
  std::vector<const Migration*> read;
  for (const Migration* move : model_.totals->in_flight) {
    count_bytes(*move);
    if (move->progress->figures.bytes_done() == 0) continue;
    if (read_speed(*move)) read.push_back(move);
    if (may_be_recopying(*move)) {
      traffic.hidden_senders.insert(move->source);
      traffic.hidden_receivers.insert(move->destination);
    }
    if (move->source->rack() == move->destination->rack()) continue;
    ++traffic.leaving[move->source->rack()];
    ++traffic.entering[move->destination->rack()];
  }
  for (const Migration* move : read) weigh_speed(*move, traffic);
  sample_uplinks();
  measure_widths();
  note_contrasts(read);
  forget_old_paths();
  blame_hosts();
  blame_uplinks();
}

void Learner::count_bytes(const Migration& move) {
  const double done = move.progress->figures.bytes_done();
  const double more = std::max(done - std::exchange(move.speedometer.value_.counted, done), 0.0);
  move.source->experience.value_.bytes_sent += more;
  move.destination->experience.value_.bytes_received += more;
}

// Returns whether there is a new reading.
bool Learner::read_speed(const Migration& move) {
  Speedometer& meter = move.speedometer.value_;
  const Progress& progress = *move.progress;
  if (!runs_freely(move) || move.yields() || meter.bytes == 0 ||
      progress.sampled_bytes < meter.bytes) {
    meter = {.counted = meter.counted,
             .read_at = progress.sampled_at,
             .bytes = progress.sampled_bytes,
             .carried = meter.carried};
    begin_streak(move);
    return false;
  }
  const Duration elapsed = progress.sampled_at - meter.read_at;
  if (elapsed < kShortestReading || progress.sampled_bytes == meter.bytes) return false;
  const double bytes = progress.sampled_bytes - meter.bytes;
  const double before_s = std::exchange(meter.span_s, to_seconds(elapsed));
  const double over_both = (meter.rate * before_s + bytes) / (before_s + meter.span_s);
  meter.rate = bytes / meter.span_s;
  meter.sure_rate = std::min(meter.rate, over_both);
  const double weight = before_s > 0 ? -std::expm1(-meter.span_s / kSmoothingS) : 1;
  meter.smooth_rate += weight * (meter.rate - meter.smooth_rate);
  meter.read_at = progress.sampled_at;
  meter.bytes = progress.sampled_bytes;
  return true;
}

void Learner::begin_streak(const Migration& move) {
  move.speedometer.value_.slow = {0, model_.now(), move.source->experience->bytes_sent,
                                  move.destination->experience->bytes_received};
}

// What the move should reach if its hosts had no other, given its share of the uplinks, its cap and
// its guest's holes.
double Learner::rate_to_expect(const Migration& move, const Traffic& traffic) const {
  double expected = expected_rate(model_, *move.source, *move.destination);
  if (expected == 0) return 0;
  const auto share_uplink = [&](const Host& host, int moves) {
    const double* peak = find(model_.peaks->uplinks, host.rack());
    const double claimed = from_mbit(host.report->rack_uplink_mbit());
    expected = slower(expected, (claimed == 0 && peak && moves > 1 ? *peak : claimed) / moves);
  };
  if (move.source->rack() != move.destination->rack()) {
    share_uplink(*move.source, traffic.leaving.at(move.source->rack()));
    share_uplink(*move.destination, traffic.entering.at(move.destination->rack()));
  }
  const double cap = from_mbit(move.progress->destination->bandwidth_mbit());
  const double data_share = move.progress->figures.bytes_total() / to_bytes(move.spec.vm().pages());
  return slower(slower(expected, cap), kHoleBytesPerS * data_share);
}

// A move is slow only if its hosts' other moves don't explain that, so what counts is the whole
// load of each host's link.
void Learner::weigh_speed(const Migration& move, const Traffic& traffic) {
  Speedometer& meter = move.speedometer.value_;
  const Host& source = *move.source;
  const Host& destination = *move.destination;
  const double expected = rate_to_expect(move, traffic);
  const auto note_rate = [&](double rate) {
    if (move.progress->destination->bandwidth_mbit() > 0) return;
    cell_.best_rate = std::max(cell_.best_rate, rate);
    if (cell_.first_source == nullptr) cell_.first_source = &source;
    cell_.has_second_source |= cell_.first_source != &source;
  };
  note_rate(meter.sure_rate);
  if (const PathExperience* known = find_path(model_, move); known && known->slow.rate > 0) {
    SlowSpell& spell = path_of(move).slow;
    spell.seen_at = model_.awake();
    if (meter.sure_rate >= rate_that_clears(model_, *known)) spell = {};
  }
  if (meter.rate * kClearly >= expected || traffic.hidden_senders.contains(&source) ||
      traffic.hidden_receivers.contains(&destination)) {
    return begin_streak(move);
  }
  const Duration elapsed = model_.now() - meter.slow.began_at;
  if (++meter.slow.readings < kReadingsToShowSpeed || elapsed < kTimeToShowSpeed) return;
  const double sent = (source.experience->bytes_sent - meter.slow.bytes_sent) / to_seconds(elapsed);
  const double received =
      (destination.experience->bytes_received - meter.slow.bytes_received) / to_seconds(elapsed);
  begin_streak(move);
  note_rate(sent);
  if (std::max(sent, received) * kClearly >= expected) return;

  SlowSpell& spell = path_of(move).slow;
  if (spell.rate > 0 && sent * kClearly > spell.rate && received < kClearly * spell.rate) return;
  spell = {.rate = std::min(sent, received),
           .source_rate = sent,
           .began_at = model_.awake(),
           .seen_at = model_.awake(),
           .boots = boots_of(source, destination)};
  model_.plan_due = true;
}

// This goes by the sources' counts, since the later passes are what a narrow uplink harms.
void Learner::sample_uplinks() {
  const Time now = model_.now();
  if (!cell_.sampled_at) cell_.sampled_at = cell_.window_began_at = now;
  const Duration elapsed = now - *std::exchange(cell_.sampled_at, now);
  for (const Migration* move : model_.totals->in_flight) {
    const Progress& progress = *move->progress;
    const uint64_t before = std::exchange(move->pages_sampled.value_, progress.pages_sent);
    const Host& source = *move->source;
    const Host& destination = *move->destination;
    if (before == 0 || before > progress.pages_sent || source.rack() == destination.rack() ||
        !runs_freely(*move) || progress.figures.paused_for_s() > 0) {
      continue;
    }
    const double claimed =
        from_mbit(slower(source.report->link_mbit(), destination.report->link_mbit()));
    const double alone = slower(claimed > 0 ? claimed : cell_.best_rate,
                                from_mbit(progress.destination->bandwidth_mbit()));
    const NarrowUplink::Sample sample{
        .source = &source,
        .destination = &destination,
        .at = model_.awake(),
        .elapsed = elapsed,
        .bytes = to_bytes(progress.pages_sent - before),
        .rate_alone = alone,
        .least_share = least_share(progress.written_bytes_per_s, alone),
        .yields = move->yields(),
        .awaits_split = move->intent->precedence == Layout::Flow::Precedence::kAwaitsSplit};
    cell_.narrow_uplinks[source.rack()].out.add(sample);
    cell_.narrow_uplinks[destination.rack()].in.add(sample);
  }
  if (now - cell_.window_began_at < NarrowUplink::kWindow) return;
  cell_.window_began_at = now;
  for (auto& [rack, uplink] : cell_.narrow_uplinks) {
    uplink.out.end_window(model_.awake());
    uplink.in.end_window(model_.awake());
  }
}

// A host that is quick with another peer is not what made a path slow.
void Learner::note_contrasts(const std::vector<const Migration*>& moves) {
  if (cell_.paths.empty() || moves.empty()) return;
  std::unordered_map<const Host*, double> sent, received;
  std::unordered_map<std::string_view, double> left, entered;  // by rack
  for (const Migration* move : moves) {
    const auto raise = [&](double& best) { best = std::max(best, move->speedometer->sure_rate); };
    raise(sent[move->source]);
    raise(received[move->destination]);
    if (move->source->rack() == move->destination->rack()) continue;
    raise(left[move->source->rack()]);
    raise(entered[move->destination->rack()]);
  }
  for (auto& [names, path] : cell_.paths) {
    SlowSpell& spell = path.slow;
    if (spell.rate == 0) continue;
    const double enough = rate_that_clears(model_, path);
    const auto quick_rate = [&](const auto& rates, const auto& place) {
      const auto found = rates.find(place);
      return found != rates.end() && found->second >= enough ? found->second : 0;
    };
    spell.way_out_showed |= quick_rate(left, path.source->rack()) > 0;
    spell.way_in_showed |= quick_rate(entered, path.destination->rack()) > 0;
    const double from = quick_rate(sent, path.source);
    const double to = quick_rate(received, path.destination);
    if (from + to == 0) continue;
    const Duration age = model_.awake() - spell.seen_at;
    const bool has_recovered =
        (from > 0 && spell.source_showed == 0 && path.source->experience->sends.rate > 0) ||
        (to > 0 && path.destination->experience->receives.rate > 0);
    if (has_recovered && age > kTimeToShowSpeed) {
      spell = {};
    } else if (age < kTimeToCompare) {
      spell.source_showed = std::max(spell.source_showed, from);
      spell.destination_showed = std::max(spell.destination_showed, to);
    }
  }
}

// A reboot may bring new firmware, or follow a repair.
void Learner::forget_old_paths() {
  for (auto entry = cell_.paths.begin(); entry != cell_.paths.end();) {
    auto& [source, destination, slow, failures] = entry->second;
    const bool is_usual = slow.rate * kClearly > expected_rate(model_, *source, *destination);
    if (is_usual || slow.boots != boots_of(*source, *destination) ||
        model_.awake() - slow.seen_at > kSlownessLasts) {
      slow = {};
    }
    const bool is_empty = slow.rate == 0 && failures.is_forgotten(model_.awake());
    entry = is_empty ? cell_.paths.erase(entry) : std::next(entry);
  }
}

// A slow path is put down to an end that has not been quick since, if the other end has, or if that
// end has been slow with a second peer too.
void Learner::blame_hosts() {
  std::unordered_set<const Host*> slow_sources;  // until now
  for (const Host* host : std::exchange(cell_.slow_hosts, {})) {
    if (host->experience->sends.rate > 0) slow_sources.insert(host);
    host->experience.value_.sends = host->experience.value_.receives = {};
  }
  const auto blame = [&](const Host& host, Slowness HostExperience::* way, double rate,
                         double expected, Time seen_at) {
    HostExperience& experience = host.experience.value_;
    if (experience.sends.rate + experience.receives.rate == 0) cell_.slow_hosts.push_back(&host);
    Slowness& slowness = experience.*way;
    slowness = {std::max(slowness.rate, rate), std::max(slowness.expected_rate, expected),
                std::max(slowness.seen_at, seen_at)};
  };
  std::unordered_map<const Host*, std::vector<const SlowSpell*>> unexplained;
  for (const auto& [names, path] : cell_.paths) {
    const auto& [source, destination, slow, failures] = path;
    if (slow.rate == 0 || slow.source_showed > 0) continue;
    // Two slow destinations take more together than one did, and a slow source sends no more.
    std::vector<const SlowSpell*>& spells = unexplained[source];
    spells.push_back(&slow);
    const auto [first, last] = std::ranges::minmax(spells, {}, &SlowSpell::began_at);
    const bool is_repeat =
        spells.size() > 2 || (spells.size() == 2 && (slow_sources.contains(source) ||
                                                     last->source_rate < 1.5 * first->source_rate));
    if (!is_repeat && slow.destination_showed == 0) continue;
    blame(*source, &HostExperience::sends, slow.source_rate,
          is_repeat ? expected_rate(model_, *source, *destination) : slow.destination_showed,
          slow.seen_at);
  }
  unexplained.clear();
  for (const auto& [names, path] : cell_.paths) {
    const auto& [source, destination, slow, failures] = path;
    if (slow.rate == 0 || slow.destination_showed > 0) continue;
    // A source that crawls with every peer does so unevenly, so its better paths prove nothing.
    const bool source_crawls =
        slow.source_showed > 0 &&
        slow.source_showed * kGrey * kClearly < expected_rate(model_, *source, *destination);
    if (source_crawls || source->experience->sends.rate > 0) continue;
    unexplained[destination].push_back(&slow);
    const bool is_repeat = unexplained[destination].size() > 1;
    if (!is_repeat && slow.source_showed == 0) continue;
    blame(*destination, &HostExperience::receives, slow.rate,
          is_repeat ? expected_rate(model_, *source, *destination) : slow.source_showed,
          slow.seen_at);
  }
}

// Slow paths to two hosts are put down to an uplink that both cross, until a quick move crosses it.
// That clears no host, since firmware may slow every host of a rack.
void Learner::blame_uplinks() {
  cell_.starved_uplinks.clear();
  using FirstPaths = std::unordered_map<std::string_view, const PathExperience*>;
  FirstPaths leaving, entering;
  for (const auto& entry : cell_.paths) {
    const PathExperience& path = entry.second;
    const auto& [source, destination, slow, failures] = path;
    if (slow.rate == 0 || source->rack() == destination->rack() ||
        source->experience->sends.rate > 0) {
      continue;
    }
    const auto suspect = [&](const std::string& rack, FirstPaths& firsts,
                             double StarvedUplink::* way) {
      const PathExperience& first = *firsts.try_emplace(rack, &path).first->second;
      if (first.destination == path.destination) return;
      double& rate = cell_.starved_uplinks[rack].*way;
      rate = std::max({rate, first.slow.rate, path.slow.rate});
    };
    if (!slow.way_out_showed) suspect(source->rack(), leaving, &StarvedUplink::out);
    if (!slow.way_in_showed) suspect(destination->rack(), entering, &StarvedUplink::in);
  }
}

// A move on a mended link may end before its first reading, so its mean rate must clear its hosts.
void Learner::clear_mended_hosts(const Migration& arrived) {
  if (!arrived.released_at || model_.now() <= *arrived.released_at) return;
  const double rate =
      arrived.progress->figures.bytes_total() / to_seconds(model_.now() - *arrived.released_at);
  for (auto& [names, path] : cell_.paths) {
    const bool has_blamed_end =
        (path.source == arrived.source && path.source->experience->sends.rate > 0) ||
        (path.destination == arrived.destination &&
         path.destination->experience->receives.rate > 0);
    if (has_blamed_end && path.slow.rate > 0 && rate >= rate_that_clears(model_, path) &&
        model_.awake() - path.slow.seen_at > kTimeToShowSpeed) {
      path.slow = {};
    }
  }
}

void Learner::note_arrival(const Migration& migration) {
  count_bytes(migration);
  note_use(migration, /*has_arrived=*/true);
  clear_mended_hosts(migration);
  const api::Migration& figures = migration.progress->figures;
  if (migration.released_at && !migration.was_held_back && figures.pauses() == 0 &&
      migration.spec.bandwidth_mbit() == 0 && !wire::moves_disks(migration.spec)) {
    migration.source->experience.value_.departures.add(
        *migration.destination, figures.bytes_total(),
        to_seconds(model_.now() - *migration.released_at));
    if (figures.copying_s() > 0 && figures.bytes_sent() > 0) {
      cell_.crossings.add(migration.source->rack() != migration.destination->rack(),
                          figures.bytes_sent(), figures.copying_s());
    }
  }
  HostExperience& host = migration.destination->experience.value_;
  host.failed_arrivals.clear();
  host.refusals = {};
  if (find_path(model_, migration)) path_of(migration).failures = {};
}

void Learner::note_failure(const Migration& migration) {
  const wire::Cause cause = migration.status->reason.cause;
  const wire::Blame blame = wire::blame_for(cause);
  if (blame == wire::Blame::kNotTheDestination) return;
  const double lost_s = seconds_taken(migration);
  const bool may_be_the_guest = blame == wire::Blame::kDestinationOrGuest;
  if (!may_be_the_guest) path_of(migration).failures.add(model_.awake(), lost_s);

  HostExperience& host = migration.destination->experience.value_;
  if (host.failed_arrivals.size() < kFailuresToShowHabit) {
    host.failed_arrivals.insert(may_be_the_guest ? migration.spec.vm().vm()
                                                 : migration.source->name());
  }
  if (cause == wire::NO_MEMORY || host.failed_arrivals.size() == kFailuresToShowHabit) {
    host.refusals.add(model_.awake(), lost_s);
  }
}

}  // namespace ferry::fleet
