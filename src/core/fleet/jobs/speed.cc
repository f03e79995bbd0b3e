#include "core/fleet/jobs/speed.h"

#include <cmath>
#include <ranges>

#include "core/fleet/jobs/guard.h"
#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/symptoms.h"
#include "core/fleet/planner/pace.h"
#include "wire/disks.h"

namespace ferry::fleet {
namespace {

// A host is slow if its best rate, over this much time, is this many times below its rate before.
constexpr Duration kTimeToShowSpeed = 3s;
constexpr double kMuchSlower = 10;
constexpr double kWorthRecording = 1.1;
constexpr Duration kTimeToAverage = 1s;
constexpr Duration kRateIsStale = 1s;
constexpr double kRatesVary = 1.5;  // between two readings of one link
// A patch is taken to be quick if so many hosts have been quick with it, for each that has not.
constexpr size_t kQuickForEachOther = 8;
constexpr size_t kMostPresumedSlow = 2;  // of the sources of one host

double sent_by(const Host& source) {
  double rate = 0;
  for (const Migration* move : *source.migrations) {
    if (move->source == &source) rate += move->progress->bytes_per_s;
  }
  return rate;
}

// Among how many moves the source shares its link. The one that tests it came later than the doubt.
double shares_of(const Host& source, const Host& host) {
  if (host.findings().is_slow && host.watch.slow_shares > 0) return host.watch.slow_shares;
  return static_cast<double>(std::ranges::count_if(*source.migrations, [&](const Migration* move) {
    return move->source == &source && move->progress->bytes_per_s > 0;
  }));
}

double best_rate_of(const Host& host) {
  return std::max(host.watch.best_rate, host.findings().best_rate);
}

bool was_never_quick(const Host& host) {
  return best_rate_of(host) * kMuchSlower < host.attempt().before.rate;
}

bool is_unmeasured_canary(const Host& host) {
  return host.attempt().before.rate == 0 && host.is_soaking() && has_untried_patch(host);
}

bool has_yet_to_show_speed(const Host& host) {
  return host.may_have_patch() &&
         (was_never_quick(host) || (is_unmeasured_canary(host) && host.findings().best_rate == 0));
}

void note_slow_feed(Model& model, const Host& host) {
  if (has_yet_to_show_speed(host) && host.findings().untimed_pages < host.status->used_pages) {
    model.edit(host).attempt.findings.untimed_pages = host.status->used_pages;
  }
}

// The next leader must know which sources to test, or it could never clear the host.
void set_slow(Model& model, const Host& host, bool is_slow) {
  const Host::Watch& watch = host.watch;
  Attempt::Findings::SlowMoves moves;
  if (is_slow) {
    const auto peers = watch.slow_with | std::views::keys;
    moves = {{peers.begin(), peers.end()}, watch.slow_rate, watch.slow_shares};
  }
  if (is_slow == host.findings().is_slow && moves.peers == host.findings().slow_moves.peers) return;
  Attempt::Findings& findings = model.edit(host).attempt.findings;
  findings.is_slow = is_slow;
  findings.slow_moves = std::move(moves);
}

void recall_slow_moves(const Model& model, const Host& host) {
  Host::Watch& watch = host.watch;
  if (!host.findings().is_slow || watch.measured_for > 0s || !watch.slow_with.empty()) return;
  const Attempt::Findings::SlowMoves& moves = host.findings().slow_moves;
  for (const std::string& peer : moves.peers) {
    if (model.hosts().contains(peer)) watch.slow_with[peer] = kTimeToShowSpeed;
  }
  watch.measured_for = kTimeToShowSpeed;
  watch.slow_rate = moves.rate;
  watch.slow_shares = moves.shares;
}

// Once is enough for a host that can be judged.
void record_best_rate(Model& model, const Host& host) {
  const Host::Watch& watch = host.watch;
  const double recorded = host.findings().best_rate;
  const bool is_news =
      is_unmeasured_canary(host)
          ? watch.measured_for >= kTimeToShowSpeed && watch.best_rate > kWorthRecording * recorded
          : !was_never_quick(host) && recorded * kMuchSlower < host.attempt().before.rate;
  if (is_news) model.edit(host).attempt.findings.best_rate = watch.best_rate;
}

void judge(Model& model, const Host& host) {
  // A host that has been fast may since have slowed. With only one peer, that could be the peer.
  const auto shows_it = [](const auto& entry) { return entry.second >= kTimeToShowSpeed; };
  const bool is_slow =
      host.watch.measured_for >= kTimeToShowSpeed && host.attempt().before.rate > 0 &&
      (was_never_quick(host) || std::ranges::count_if(host.watch.slow_with, shows_it) >= 2);
  set_slow(model, host, is_slow);
}

// Keeps the best rate at which the host has moved guests, and compares a patched host's with the
// one before.
void weigh_rate(Model& model, const Host& host, const std::vector<const Host*>& peers, double rate,
                Duration elapsed) {
  Host::Watch& watch = host.watch;
  watch.measured_for += elapsed;
  // Reports that come in a bunch make one reading far too high, which must not clear a patch.
  const Duration span = std::min(watch.measured_for, kTimeToAverage);
  const double weight = elapsed < span ? to_seconds(elapsed) / to_seconds(span) : 1;
  watch.recent_rate += weight * (rate - watch.recent_rate);
  watch.best_rate = std::max(watch.best_rate, host.may_have_patch() ? watch.recent_rate : rate);
  const double before = host.attempt().before.rate;
  if (host.may_have_patch()) record_best_rate(model, host);
  // A host that may yet be called slow must keep the peers that could clear it.
  const bool is_quick = rate * kMuchSlower >= before && !was_never_quick(host);
  if (!host.may_have_patch() || (is_quick && !is_unmeasured_canary(host))) {
    watch.slow_with.clear();
    watch.slow_rate = watch.slow_shares = 0;
  } else {
    for (const Host* peer : peers) {
      watch.slow_with[peer->name()] += elapsed;
      watch.slow_rate = std::max(watch.slow_rate, sent_by(*peer));
      watch.slow_shares = std::max(watch.slow_shares, shares_of(*peer, host));
    }
  }
  if (watch.measured_for < kTimeToShowSpeed) return;
  if (!host.may_have_patch()) {
    if (watch.best_rate > kWorthRecording * before) {
      model.edit(host).attempt.before.rate = watch.best_rate;
    }
    return;
  }
  judge(model, host);
}

// Whether `rate`, which is that of all the source's moves, is about all that it has, and is so
// little that even a sound host would seem slow with one of so many shares of it.
bool explains(const Host& source, double rate, double shares, const Host& host) {
  if (host.watch.presumed_slow.contains(&source)) return true;
  const double most = source.watch.slow_send_rate;
  return most > 0 && rate * kGrey >= most &&
         most / std::max(shares, 1.0) * kMuchSlower < kRatesVary * host.attempt().before.rate;
}

void forget_slow_sources(Model& model, const Host& host) {
  Host::Watch& watch = host.watch;
  const auto was_the_cause = [&](const auto& entry) {
    return explains(*find(model.hosts(), entry.first), watch.slow_rate, watch.slow_shares, host);
  };
  if (std::erase_if(watch.slow_with, was_the_cause) == 0) return;
  note_slow_feed(model, host);
  if (watch.slow_with.empty() && was_never_quick(host)) watch.measured_for = {};
  judge(model, host);
}

// A congested uplink is several times slower in one second than in the next. So a source is not
// quick for outdoing itself. The bar is well above that for a slow host, or one reading that is too
// high would clear both the source and slow firmware.
bool is_still_slow(const Host& source, double rate) {
  double usual = from_mbit(source.report->link_mbit());
  for (const Migration* move : *source.migrations) {
    usual = std::max(usual, move->destination->attempt().before.rate);
  }
  return rate * kGrey < usual;
}

// A slow path is its source's doing if its destination lacks the patch, or has since been quick.
void note_slow_sources(const Model& model, const Job& job) {
  for (const auto& [names, path] : model.experience->paths) {
    if (path.slow.rate == 0 || !is_untouched(job, *path.source)) continue;
    if (!is_untouched(job, *path.destination) && path.slow.destination_showed == 0) continue;
    if (path.slow.source_showed > 0 && is_still_slow(*path.source, path.slow.source_showed))
      continue;
    path.source->watch.slow_send_rate = path.slow.source_showed > 0 ? 0 : path.slow.source_rate;
  }
  for (const Host* host : job.status->hosts) {
    double& most = host->watch.slow_send_rate;
    if (most == 0) continue;
    const double rate = sent_by(*host);
    if (rate > kGrey * most && !is_still_slow(*host, rate)) most = 0;  // it has recovered
  }
}

// Whether a guest of the source could go to a host without the patch, if it fitted.
bool has_unpatched_peer(const Model& model, const Job& job, const Host& source) {
  return std::ranges::any_of(model.hosts() | std::views::values, [&](const Host& other) {
    const bool is_to_open = other.status->takes_guests || other.status->reopening;
    return &other != &source && is_untouched(job, other) && is_to_open;
  });
}

// Whether a patched host that has been quick has a guest that fits this one, or room for one of
// its.
bool has_peer_to_time_it(const Job& job, const Host& host) {
  const auto has_guest_for = [](const Host& from, const Host& to) {
    return std::ranges::any_of(*from.vms, [&](const Vm* vm) {
      return to.status->used_pages + vm->spec->pages() <= to.status->recorded.memory_pages;
    });
  };
  return std::ranges::any_of(job.status->hosts, [&](const Host* peer) {
    return peer->may_have_patch() && best_rate_of(*peer) > 0 && !was_never_quick(*peer) &&
           (has_guest_for(*peer, host) || has_guest_for(host, *peer));
  });
}

bool is_quick_on_its_kind(const Job& job, const Host& host) {
  size_t quick = 0;
  size_t others = 0;
  for (const Host* one : job.status->hosts) {
    if (!one->may_have_patch() || best_rate_of(*one) == 0) continue;
    if (one->attempt().before.hardware != host.attempt().before.hardware) continue;
    ++(was_never_quick(*one) || one->findings().is_slow ? others : quick);
  }
  return quick >= kQuickForEachOther * others;
}

// A move that has its share of a slow uplink disappoints nobody, so no path tells of it.
void weigh_test(const Host& source, const Migration& test, const Host& host) {
  Host::Watch& watch = source.watch;
  watch.test_rate = std::max(watch.test_rate, test.progress->bytes_per_s);
  const bool crosses_racks =
      source.rack() != host.rack() && source.rack() != test.destination->rack();
  const bool is_timed = watch.test_rate > 0 && test.progress->figures.bytes_done() >=
                                                   watch.test_rate * to_seconds(kTimeToShowSpeed);
  const double most = std::max(watch.test_rate, sent_by(source));
  if (crosses_racks && is_timed && !test.was_held_back && !is_slow_source(source) &&
      most * kMuchSlower < kRatesVary * host.attempt().before.rate) {
    watch.slow_send_rate = most;
  }
}

// It may have no guest left to send, or only one too small to tell, or the roll no unpatched host.
// If it was not quick in that test, or never has been, and the patch has been quick on nearly every
// host, or in a move from this one, then it is the likelier cause.
void judge_untested(const Model& model, const Job& job, const Host& source, const Host& host) {
  Host::Watch& watch = source.watch;
  const auto is_test = [&](const Migration* move) { return is_untouched(job, *move->destination); };
  if (const auto test = std::ranges::find_if(*source.migrations, is_test);
      test != source.migrations->end()) {
    return weigh_test(source, **test, host);
  }
  const double most = watch.test_rate > 0 ? watch.test_rate : watch.best_rate;
  if (model.awake() - watch.doubted_at < kTimeToShowSpeed || !is_under_test(job, source) ||
      2 * most >= host.attempt().before.rate) {
    return;
  }
  if (host.watch.presumed_slow.size() >= kMostPresumedSlow) return;
  // With no unpatched host to send to, only a move from a patched one can tell, and that needs the
  // hold to end.
  const bool only_arrival_tells = was_never_quick(host) &&
                                  !has_unpatched_peer(model, job, source) &&
                                  has_peer_to_time_it(job, host);
  if (host.watch.has_sent_quickly || only_arrival_tells || is_quick_on_its_kind(job, host)) {
    host.watch.presumed_slow.insert(&source);
  } else if (was_never_quick(host) && watch.test_rate == 0) {
    job.watch.sources_in_doubt.insert(&host);
  }
}

// The planner leaves a host that it knows to be slow, and then avoids it, so no move may show more.
bool note_if_avoided(Model& model, const Host& host) {
  const double known = host.experience->receives.rate;
  if (!host.may_have_patch() || known == 0 || known * kMuchSlower >= host.attempt().before.rate) {
    return false;
  }
  bool is_slow = false;
  for (const auto& [names, path] : model.experience->paths) {
    if (path.destination != &host || path.slow.rate == 0) continue;
    const double shares = std::max(host.watch.slow_shares, shares_of(*path.source, host));
    if (explains(*path.source, path.slow.source_rate, shares, host)) continue;
    is_slow = true;
    host.watch.slow_with.try_emplace(path.source->name());
    host.watch.slow_rate = std::max(host.watch.slow_rate, path.slow.source_rate);
    host.watch.slow_shares = shares;
  }
  if (is_slow) set_slow(model, host, true);
  return is_slow;
}

bool is_advancing(const Model& model, const Migration& move) {
  return move.progress->destination && model.now() - move.progress->advanced_at <= kRateIsStale;
}

// A move that shares its links on purpose, is near its cap or has local disks says nothing of
// them.
bool is_held_back(const Model& model, const Migration& move) {
  const Job* owner = model.job_of(move);
  const double cap = from_mbit(move.progress->destination->bandwidth_mbit());
  return (owner && owner->request().fill()) || move.yields() || wire::moves_disks(move.spec) ||
         (cap > 0 && move.progress->bytes_per_s > cap / 2);
}

void watch_move(const Model& model, const Host& host, const Migration& move, Duration elapsed) {
  if (is_advancing(model, move)) move.was_held_back |= is_held_back(model, move);
  if (move.destination == &host && move.released_at && model.silence(host) <= kRateIsStale) {
    move.watched_for += elapsed;
  }
}

}  // namespace

void weigh_sources(Model& model, const Job& job) {
  note_slow_sources(model, job);
  const std::set<const Host*> before = std::exchange(job.watch.sources_in_doubt, {});
  for (const Host* host : job.status->hosts) {
    recall_slow_moves(model, *host);
    forget_slow_sources(model, *host);
    if (!host->findings().is_slow || host->phase() != Phase::DONE) continue;
    for (const auto& [name, time] : host->watch.slow_with) {
      const Host& peer = *find(model.hosts(), name);
      if (peer.status->job != &job || !is_untouched(job, peer)) continue;
      job.watch.sources_in_doubt.insert(&peer);
      if (!before.contains(&peer)) peer.watch.doubted_at = model.awake();
      judge_untested(model, job, peer, *host);
    }
  }
}

bool is_under_test(const Job& job, const Host& source) {
  return job.watch.sources_in_doubt.contains(&source) && !job.watch.hold.empty() &&
         job.may_start_unless_held();
}

bool is_speed_hidden(const Job& job, const Host& host) {
  return host.findings().untimed_pages > 0 && host.phase() == Phase::DONE &&
         has_yet_to_show_speed(host) && has_limit(job);
}

bool can_show_speed_of(const Host& host, const Host& peer) {
  return !is_slow_source(peer) && !host.watch.presumed_slow.contains(&peer);
}

void note_timing(Model& model, const EndedMove& move) {
  if (move.source->findings().is_slow && move.rate * kGrey >= move.source->attempt().before.rate) {
    move.source->watch.has_sent_quickly = was_never_quick(*move.source);
  }
  const Host& host = *move.destination;
  if (!host.is_soaking() || !has_yet_to_show_speed(host)) return;
  const uint64_t untimed = host.findings().untimed_pages;
  // A leader that can never watch must not move guests to and fro for ever.
  if (!move.unwatched_for || (untimed == 0 && *move.unwatched_for > model.settings.quiet_limit)) {
    model.edit(host).attempt.findings.untimed_pages = std::max(untimed, move.pages);
  } else if (untimed > 0 && can_show_speed_of(host, *move.source)) {
    model.edit(host).attempt.findings.untimed_pages = untimed - std::min(untimed, move.pages);
  }
}

bool awaits_speed_test(const Job& job, const Host& host) {
  return !host.plan.cannot_be_timed &&
         (is_speed_hidden(job, host) || pages_for_yardstick(job, host) > 0);
}

uint64_t pages_for_yardstick(const Job& job, const Host& host) {
  if (!is_unmeasured_canary(host) || !has_limit(job)) return 0;
  const double bytes = kMuchSlower * host.findings().best_rate * to_seconds(kTimeToAverage);
  return saturated<uint64_t>(std::ceil(bytes / kPageBytes));
}

bool is_yardstick(const Job& job, const Host& canary, const Host& source, const Host& destination) {
  const std::string kind = hardware_of(canary);
  return source.status->job == &job && is_untouched(job, source) &&
         is_untouched(job, destination) &&
         (hardware_of(source) == kind || hardware_of(destination) == kind);
}

void take_as_yardstick(Model& model, const EndedMove& move) {
  const Job* job = move.source->status->job;
  if (job == nullptr || move.rate == 0 || job->record->view().canary().trying().empty()) return;
  for (const Host* host : job->status->hosts) {
    if (pages_for_yardstick(*job, *host) == 0 ||
        !is_yardstick(*job, *host, *move.source, *move.destination)) {
      continue;
    }
    Attempt::Baseline& before = model.edit(*host).attempt.before;
    before.rate = std::max(
        move.rate, std::min(move.source->watch.best_rate, move.destination->watch.best_rate));
    before.rate_is_of_peers = true;
    host->watch.measured_for = std::max(host->watch.measured_for, kTimeToShowSpeed);
    if (!was_never_quick(*host)) host->watch.slow_with.clear();
    judge(model, *host);
  }
}

bool is_due_for_test(const Model& model, const Host& source) {
  return !source.plan.tested_at ||
         model.awake() - *source.plan.tested_at > model.settings.stuck_job;
}

bool keeps_guest_from_test(const Model& model, const Migration& migration) {
  const Host& source = *migration.source;
  const Job* job = model.job_of(migration);
  if (!job || !is_under_test(*job, source) || !is_due_for_test(model, source) ||
      source.status->waiting_guests > 0 || !migration.intent->abort_reason.empty() ||
      !is_suspect(model, *migration.destination)) {
    return false;
  }
  const auto cost = [](const Migration* move) {
    return std::tuple(move->status->committed, move->intent->abort_reason.empty(),
                      !is_parked(*move), move->spec.vm().pages());
  };
  return is_parked(migration) || &migration == std::ranges::min(*source.migrations, {}, cost);
}

void measure_speed(Model& model, const Host& host, Duration elapsed) {
  for (const Migration* move : *host.migrations) watch_move(model, host, *move, elapsed);
  if (note_if_avoided(model, host)) return;
  double rate = 0;
  std::vector<const Host*> peers;
  for (const Migration* move : *host.migrations) {
    const Progress& progress = *move->progress;
    if (!is_advancing(model, *move)) continue;
    if (progress.passes_zeros()) return;
    move->best_rate = std::max(move->best_rate, move->speedometer->sure_rate);
    if (is_held_back(model, *move)) return;
    const Host& source = *move->source;
    // Firmware may slow only what a host receives.
    if (&source == &host && host.may_have_patch() && was_never_quick(host)) continue;
    if (&source != &host && explains(source, sent_by(source), shares_of(source, host), host)) {
      note_slow_feed(model, host);
      continue;
    }
    rate += progress.bytes_per_s;
    peers.push_back(move->source == &host ? move->destination : move->source);
  }
  if (rate > 0) weigh_rate(model, host, peers, rate, elapsed);
}

}  // namespace ferry::fleet
