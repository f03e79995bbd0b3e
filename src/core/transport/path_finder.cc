#include "core/transport/path_finder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "core/transport/pinger.h"

namespace ferry::transport {
namespace {

// How long a ping may go unanswered: see patience().
constexpr Duration kLeastPatience = 20ms;
constexpr Duration kMostPatience = 1s;
// On a full link, TCP may need a few timeouts to get one packet through.
constexpr Duration kLeastWaitBesideBulk = 400ms;
constexpr int kPatientRoundTrips = 8;
constexpr Duration kSlowHandshake = 50ms;  // until the first ping after the hello
constexpr Duration kWaitHalfLife = 5s;
// Once the channel has beaten this many probes of its own path, the path is taken to be slow and
// not broken. That holds until it has been calm, or has carried no page, for a while. A probe that
// was as silent as the channel shows an outage, and does not count.
constexpr uint32_t kMostLostProbes = 2;
constexpr Duration kCalm = 5s;
constexpr Duration kNoProgress = 3s;
constexpr Duration kNoProgressWhileStarved = 6s;
constexpr Duration kSilentWhileSplit = 1500ms;  // longer than TCP waits to send a packet again
// The probes of all the moves on a hung path then queue for seconds, and promise 4 counts those
// too.
constexpr Duration kNoProgressWhileOverworked = 1500ms;
// A worse path costs more than a new port does, so a short hiccup must not lead there.
constexpr Duration kLeastWaitForWorsePath = 100ms;
// A connection that has been open this long without proving itself has stalled.
constexpr Duration kStall = 500ms;
constexpr Duration kStallWhileOverworked = 4s;
constexpr int kTrialRoundTrips = 4;
// A probe that has connected gets this long for each step, and twice as long after each timeout.
constexpr Duration kProbeTimeout = 1500ms;
constexpr uint32_t kMostTimeoutDoublings = 2;
constexpr Duration kRetryAfterFailure = 500ms;
// A better path is steady once every ping has been answered promptly for this long. Each return
// doubles that time, so that a link that flaps is soon left alone.
constexpr Duration kSteadyTime = 2s;
constexpr uint32_t kMostSteadyDoublings = 4;
constexpr Duration kReturnsForgottenAfter = 120s;
constexpr Duration kSteadyPingInterval = 400ms;
// A forwarder's head start over the next. Usually only one is troubled, and yet the last is reached
// well within a second.
constexpr Duration kBetweenForwarders = 150ms;
// A forwarder that doesn't get through most likely shares the outage. When that ends, its
// handshakes would only delay the direct ones, so for most of the time it is left alone.
constexpr Duration kForwarderRest = 4500ms;
// A forwarder that passes less for so long is relieved. The narrow link may be one that all paths
// share, so each relief doubles the time.
constexpr uint64_t kTricklePagesPerS = kMiB / kPageBytes;
constexpr Duration kLongestTrickle = 5s;
constexpr uint32_t kMostTrickleDoublings = 4;
// On a starved link a relief's handshakes take the place of pages that guests are waiting for.
constexpr Duration kLongerWhileStarved = 30s;
constexpr Duration kSuspicionLasts = 60s;
// A pre-copy stands still on small segments: long enough for its leader to call it off, and briefly
// enough for promise 4.
constexpr Duration kSuspicionBars = 7s;

// Whether a connection on this path shows if large packets cross its network.
bool tests_size(Path path) { return !path.small_segments && !path.is_forwarded(); }

}  // namespace

void PathFinder::set_addresses(const std::string& main, const std::string& fallback) {
  const std::array<std::string, 2> before = std::exchange(addresses_, {main, fallback});
  for (Candidate& candidate : candidates_) {
    if (before[candidate.path.fallback] != addresses_[candidate.path.fallback]) drop(candidate);
  }
}

void PathFinder::set_forwarders(const google::protobuf::RepeatedPtrField<wire::Forwarder>& named) {
  std::vector<wire::Forwarder> next(named.begin(), named.end());
  std::erase_if(next, [](const wire::Forwarder& one) { return one.address().empty(); });
  if (next.empty()) return;
  if (path_.is_forwarded()) {
    wire::Forwarder present = forwarders_[path_.forwarder - 1];
    if (const auto anew = std::ranges::find(next, present.host(), &wire::Forwarder::host);
        anew != next.end()) {
      present = *anew;
      next.erase(anew);
    }
    next.resize(kMostForwarders);
    next.insert(next.begin() + path_.forwarder - 1, present);
  }
  next.resize(kMostForwarders);
  for (Candidate& candidate : candidates_) {
    if (!candidate.path.is_forwarded()) continue;
    const size_t index = candidate.path.forwarder - 1;
    if (next[index].SerializeAsString() == forwarders_[index].SerializeAsString()) continue;
    forwarders_[index] = next[index];
    drop(candidate);
  }
}

wire::Orders::Route PathFinder::route() const {
  wire::Orders::Route route;
  route.set_source_address(addresses_[0]);
  route.set_source_fallback_address(addresses_[1]);
  route.mutable_forwarders()->Add(forwarders_.begin(), forwarders_.end());
  return route;
}

// A source that has lost its second address is dialled at its first.
Endpoint PathFinder::endpoint(Path path) const {
  if (path.is_forwarded()) return {addresses_[0], false, forwarders_[path.forwarder - 1]};
  return {addresses_[path.fallback && !addresses_[1].empty()], path.small_segments};
}

void PathFinder::on_asked(Time now) {
  if (asked_at_) return;
  asked_at_ = now;
  for (Candidate& candidate : candidates_) {
    if (candidate.path.is_forwarded() && candidate.path != path_) candidate.retry_at = now;
  }
  remember_wait(0ns, now);
  if (now - troubled_at_ > kCalm) lost_probes_ = lost_detours_ = 0;
}

void PathFinder::on_heard(uint32_t lane, Time now) {
  if (lane != kUrgentLane) {
    bulk_heard_at_ = now;
    return;
  }
  if (const auto since = std::exchange(connected_at_, std::nullopt)) {
    is_prompt_ = now - *since < kLeastPatience;
  }
  if (!asked_at_) return;
  if (now - *asked_at_ >= kLeastPatience) is_prompt_ = false;
  for (const Candidate& rival : candidates_) lost_probes_ += rival.probe && rival.path == path_;
  lost_detours_ += std::ranges::any_of(candidates_, [this](const Candidate& rival) {
    return rival.probe && rival.probe->connected_at && rival.path.is_forwarded() &&
           rival.path != path_;
  });
  remember_wait(now - *asked_at_, now);
  on_dial_done();
}

void PathFinder::on_dial_connected(Time now) {
  connected_at_ = now;
  is_prompt_ = false;
  if (tests_size(path_) && !stalled_since_[path_.fallback]) {
    stalled_since_[path_.fallback] = now;
  }
}

void PathFinder::on_dial_failed() {
  if (tests_size(path_)) stalled_since_[path_.fallback].reset();
}

void PathFinder::on_dial_done() {
  asked_at_.reset();
  if (tests_size(path_)) stalled_since_[path_.fallback].reset();
}

void PathFinder::on_bulk_lost(Time now) {
  size_suspected_until_ = now + (channel_.pages_missing > 0 ? kSuspicionLasts : kSuspicionBars);
}

bool PathFinder::is_refuge(Path path) const {
  return size_suspected_until_ && tests_size(path_) && path.small_segments &&
         path.fallback == path_.fallback;
}

void PathFinder::remember_wait(Duration wait, Time now) {
  const double kept = std::exp2(-to_seconds(now - longest_wait_at_) / to_seconds(kWaitHalfLife));
  longest_wait_ = std::clamp(from_seconds(to_seconds(longest_wait_) * kept),
                             std::min(wait, kMostPatience), kMostPatience);
  longest_wait_at_ = now;
}

// Every resume brings a ration, as a precaution. On an overloaded link a handshake waits in a queue
// or loses packets, so a channel that has been prompt from its start may still try a new port. That
// is too little to blame the packets' size on, since small ones do pass a full queue more often.
bool PathFinder::is_congested(Path path) const {
  // A precaution says nothing against another host's route.
  if (path.forwarder != path_.forwarder) return channel_.is_starved;
  return channel_.congested && !(is_prompt_ && path == path_);
}

// This is what keeps a slow link from causing a storm of probes. It is twice the longest recent
// wait that ended by itself, and each replaced channel doubles it too. Congestion is a
// reason to spare the present network a probe, and no reason to stay on it.
Duration PathFinder::patience(Path path) const {
  // Only the welcome will tell of congestion, but a slow handshake suggests it already.
  const bool began_slowly =
      connected_at_ && asked_at_ && *asked_at_ - *connected_at_ >= kSlowHandshake;
  if ((is_congested(path) || began_slowly) && path.fallback == path_.fallback) return kMostPatience;
  const Duration usual =
      std::max({kLeastPatience, kPatientRoundTrips * channel_.round_trip, 2 * longest_wait_});
  return std::min(usual, kMostPatience);
}

Time PathFinder::all_silent_since() const { return std::max(*asked_at_, bulk_heard_at_); }

// While bulk lanes deliver, the network is up, and the urgent lane has most likely only lost
// packets.
Time PathFinder::overdue_at(Path path) const {
  if (!asked_at_) return Time::max();
  return std::min(all_silent_since() + patience(path),
                  *asked_at_ + std::clamp(4 * patience(path), kLeastWaitBesideBulk, kMostPatience));
}

bool PathFinder::stalls(Time now) const {
  const std::optional<Time>& since = stalled_since_[path_.fallback];
  return since && now >= *since + kStall;
}

// From when the present network may be given the load of a new probe.
Time PathFinder::doubted_at(Path path) const {
  const bool is_slow =
      is_congested(path) ||
      (path.forwarder == path_.forwarder ? lost_probes_ : lost_detours_) >= kMostLostProbes;
  const Duration wait = channel_.is_starved           ? kNoProgressWhileStarved
                        : channel_.is_only_overworked ? kNoProgressWhileOverworked
                                                      : kNoProgress;
  if (!is_slow) return Time::min();
  // A move that only waits for its turn gets pongs. A split guest that gets none can't wait as
  // long: its channel would be given up just as the probe began, and dialled again on the same
  // path.
  if (!asked_at_ || !channel_.guest_at_stake) return progress_at_ + wait;
  const Time silent_at =
      *asked_at_ + (channel_.pages_missing > 0 ? kSilentWhileSplit : kNoProgress);
  return std::min(progress_at_ + wait, std::max(progress_at_ + kNoProgress, silent_at));
}

// A channel that is given up must not start its search again. An overworked host's handshake takes
// seconds, and so does finding a black hole.
bool PathFinder::stands_in(const Candidate& candidate) const {
  if (!candidate.probe || !channel_.is_down) return false;
  if (candidate.path == path_) return channel_.is_overworked;
  return channel_.pages_missing > 0 && candidate.path.small_segments &&
         candidate.probe->proved_at && stalled_since_[candidate.path.fallback] &&
         candidate.path.fallback == path_.fallback;
}

bool PathFinder::has_stand_in() const {
  return std::ranges::any_of(candidates_, [this](const Candidate& one) { return stands_in(one); });
}

// From when a path should have a probe, as things stand.
Time PathFinder::wanted_at(Path path) const {
  if (path.fallback && addresses_[1].empty()) return Time::max();
  if (path == path_)
    return channel_.has_lane ? std::max(overdue_at(path), doubted_at(path)) : Time::max();
  if (path.is_forwarded()) return std::min(forwarder_wanted_at(path), relief_wanted_at(path));
  Time at = Time::min();
  if (is_refuge(path)) return at;
  if (size_suspected_until_ && path_.small_segments && path.fallback == path_.fallback) {
    return Time::max();
  }
  if (path.small_segments) {
    const std::optional<Time>& stalled = stalled_since_[path.fallback];
    const Duration stall = channel_.is_overworked ? kStallWhileOverworked : kStall;
    at = stalled ? std::max(*stalled + stall, doubted_at(path)) : Time::max();
    if (path.fallback == path_.fallback) at = std::max(at, progress_at_ + kStall);
  }
  if (path.is_better_than(path_)) return at;
  if (!asked_at_) return Time::max();
  // If a new connection has opened on the present network, that gets its chance first.
  if (const auto& opened = stalled_since_[path_.fallback]) at = std::max(at, *opened + kStall);
  const bool no_hurry = !channel_.guest_at_stake && path.fallback != path_.fallback;
  const Duration wait = no_hurry
                            ? 2 * kMostPatience
                            : std::clamp(2 * patience(path), kLeastWaitForWorsePath, kMostPatience);
  return std::max(at, all_silent_since() + wait);
}

// A forwarder's probe crosses the links of both hosts, so it is spared like any other on their
// network. If a new direct connection has opened, that gets its chance first.
Time PathFinder::forwarder_wanted_at(Path path) const {
  if (!asked_at_ || !channel_.guest_at_stake || forwarders_[path.forwarder - 1].address().empty()) {
    return Time::max();
  }
  const Duration wait = std::clamp(2 * patience(path), kLeastWaitForWorsePath, kMostPatience);
  Time at = std::max(all_silent_since() + wait, doubted_at(path));
  if (const auto& opened = stalled_since_[path_.fallback]) at = std::max(at, *opened + kStall);
  return at + (path.forwarder - 1) * kBetweenForwarders;
}

// By what arrives, since a forwarder that is slow may lose no packet and answer every ping.
void PathFinder::judge_forwarder(Time now) {
  const uint64_t missing = channel_.pages_missing;
  if (!path_.is_forwarded() || missing == 0) return stay_.reset();
  if (stay_ && missing > stay_->goal) return;
  const Duration length = kLongestTrickle * (1 << std::min(reliefs_, kMostTrickleDoublings));
  const uint64_t least = kTricklePagesPerS * static_cast<uint64_t>(length / 1s);
  stay_ = Stay{now + length, missing - std::min(missing, least)};
}

uint32_t PathFinder::trickles(Time now) const {
  if (!stay_) return 0;
  return reliefs_ + static_cast<uint32_t>(std::max(now - stay_->ends_at, 0ns) / kLongestTrickle);
}

// The forwarders after the present one come first, so that two slow ones don't just take turns.
Time PathFinder::relief_wanted_at(Path path) const {
  if (!stay_ || !path.is_forwarded() || path == path_ ||
      forwarders_[path.forwarder - 1].address().empty()) {
    return Time::max();
  }
  const auto place =
      static_cast<int>((kMostForwarders + path.forwarder - path_.forwarder - 1) % kMostForwarders);
  return stay_->ends_at + (channel_.is_starved ? kLongerWhileStarved : 0ns) +
         place * kBetweenForwarders;
}

// Only a pong that is newer than the channel's silence shows that the probe does better.
Time PathFinder::next_ping_at(const Candidate& candidate) const {
  const Probe& probe = *candidate.probe;
  if (probe.waiting_since || !probe.proved_at) return Time::max();
  const bool outdated = asked_at_ && *probe.proved_at < *asked_at_;
  // A probe can't take over while its pong is on the way, so a split guest's short trial has none.
  const bool is_on_trial = channel_.pages_missing > 0 && !candidate.path.is_better_than(path_);
  const Time last = is_on_trial ? std::max(*probe.proved_at, probe.trusted_at) : *probe.proved_at;
  return std::min(last + kSteadyPingInterval, outdated ? overdue_at(candidate.path) : Time::max());
}

Time PathFinder::timeout_at(const Candidate& candidate) const {
  const std::optional<Time>& since = candidate.probe->waiting_since;
  if (!since) return Time::max();
  const uint32_t doublings = channel_.is_overworked
                                 ? kMostTimeoutDoublings
                                 : candidate.timeouts + (channel_.is_starved ? 1 : 0);
  return *since + kProbeTimeout * (1 << std::min(doublings, kMostTimeoutDoublings));
}

PathFinder::Effects PathFinder::poll(const Channel& channel, Time now) {
  channel_ = channel;
  judge_forwarder(now);
  if (now >= size_suspected_until_) size_suspected_until_.reset();
  if (asked_at_ && now - *asked_at_ >= kLeastPatience) troubled_at_ = now;
  for (Candidate& candidate : candidates_) {
    const Time wanted = wanted_at(candidate.path);
    // Patience may grow while a probe is under way, which is no reason to waste its handshake.
    // But a forwarder's yields to a direct connection that has opened since.
    const bool yields = candidate.path.is_forwarded() && candidate.path != path_ &&
                        stalled_since_[path_.fallback] && !stalls(now);
    if ((wanted == Time::max() && !stands_in(candidate)) || yields) drop(candidate);
    if (candidate.probe && now >= timeout_at(candidate)) {
      if (candidate.path.is_forwarded()) {
        candidate.retry_at = now + kForwarderRest;
      } else {
        ++candidate.timeouts;
      }
      drop(candidate);
    }
    if (candidate.probe) {
      if (now >= next_ping_at(candidate)) ping(*candidate.probe, now);
    } else if (now >= std::max(wanted, candidate.retry_at)) {
      candidate.probe = Probe{.id = LaneId::probe(++probes_)};
      if (candidate.path.is_forwarded()) candidate.probe->waiting_since = now;
      effects_.emplace_back(DialProbe{candidate.probe->id, endpoint(candidate.path)});
    }
  }
  return std::exchange(effects_, {});
}

std::optional<PathFinder::Choice> PathFinder::choice(Time now) const {
  // A barred move copies nothing where it is, so for promise 4 its wait must not grow.
  const uint32_t doublings = channel_.is_barred ? 0 : std::min(returns_, kMostSteadyDoublings);
  const Duration steady_time = kSteadyTime * (1 << doublings);
  for (const Candidate& candidate : candidates_) {
    const auto& [path, probe, retry_at, timeouts] = candidate;
    if (!probe || !probe->proved_at || probe->waiting_since) continue;
    if (stands_in(candidate)) return Choice{probe->id, path, false, probe->padding};
    if (now >= relief_wanted_at(path) || is_refuge(path)) {
      return Choice{probe->id, path, true, probe->padding};
    }
    const bool is_better = path.is_better_than(path_);
    const Time due = is_better || path == path_ ? overdue_at(path) : wanted_at(path);
    if (now >= std::max(due, probe->trusted_at) && *probe->proved_at >= *asked_at_) {
      return Choice{probe->id, path, false, probe->padding};
    }
    const bool clears_size = channel_.is_barred && path.fallback == path_.fallback;
    if (is_better && (clears_size || *probe->proved_at - probe->steady_since >= steady_time)) {
      return Choice{probe->id, path, true, probe->padding};
    }
  }
  return std::nullopt;
}

void PathFinder::take(const Choice& choice, Time now) {
  Candidate* chosen = find(choice.probe);
  FERRY_CHECK(chosen != nullptr && chosen->probe->proved_at);
  chosen->probe.reset();
  if (choice.path == path_) remember_wait(patience(path_), now);
  if (choice.path != path_) lost_probes_ = lost_detours_ = 0;
  connected_at_.reset();
  is_prompt_ = false;
  if (choice.path.is_better_than(path_)) {
    ++returns_;
    returned_at_ = now;
  } else if (now - returned_at_ > kReturnsForgottenAfter) {
    returns_ = 0;
  }
  reliefs_ = choice.path.is_forwarded() ? reliefs_ + (choice.planned ? 1 : 0) : 0;
  if (choice.path != path_) stay_.reset();
  path_ = choice.path;
  asked_at_.reset();
}

Time PathFinder::deadline(Time now) const {
  Time first = Time::max();
  const auto consider = [&](Time time) { first = time > now ? std::min(first, time) : first; };
  for (const Candidate& candidate : candidates_) {
    consider(std::max(wanted_at(candidate.path), candidate.retry_at));
    if (!candidate.probe) continue;
    consider(timeout_at(candidate));
    consider(next_ping_at(candidate));
    consider(candidate.probe->trusted_at);
    consider(overdue_at(candidate.path));
  }
  return first;
}

bool PathFinder::wants(LaneId probe) const {
  return std::ranges::any_of(candidates_, [&](const Candidate& candidate) {
    return candidate.probe && candidate.probe->id == probe;
  });
}

PathFinder::Candidate* PathFinder::find(LaneId probe) {
  for (Candidate& candidate : candidates_) {
    if (candidate.probe && candidate.probe->id == probe) return &candidate;
  }
  return nullptr;
}

void PathFinder::on_probe_connected(LaneId id, Time now) {
  Candidate* candidate = find(id);
  if (candidate == nullptr || candidate->probe->connected_at) return;
  candidate->probe->connected_at = candidate->probe->waiting_since = now;
  std::optional<Time>& stalled = stalled_since_[candidate->path.fallback];
  if (tests_size(candidate->path) && !stalled) stalled = now;
}

void PathFinder::on_probe_up(LaneId id, Time now, size_t padding) {
  on_probe_connected(id, now);
  Candidate* candidate = find(id);
  if (candidate == nullptr) return;
  Probe& probe = *candidate->probe;
  probe.padding = padding;
  if (!stands_in(*candidate)) return ping(probe, now);
  // The channel's own dial would need no proof either.
  probe.waiting_since.reset();
  probe.proved_at = now;
  on_dial_done();
}

void PathFinder::on_probe_frame(LaneId id, const wire::LaneMessage& message, Time now) {
  Candidate* candidate = find(id);
  if (candidate == nullptr) return;
  Probe& probe = *candidate->probe;
  if (!probe.waiting_since || message.pong().padding().size() < probe.padding) {
    return on_probe_failed(id, now);
  }
  const Duration took = now - *std::exchange(probe.waiting_since, std::nullopt);
  if (!probe.proved_at || took > kSteadyPingInterval) probe.steady_since = now;
  if (!probe.proved_at) {
    // The channel gets a few more round trips, in case both were held up by the same thing. Size is
    // blamed only if a full-sized connection can't do in several times as long what this one did.
    const bool blames_size = candidate->path.small_segments && candidate->path != path_;
    Duration trial = kTrialRoundTrips * (blames_size ? now - *probe.connected_at : took);
    // A late thread would have answered the channel's ping before this one.
    if (channel_.is_only_overworked && candidate->path == path_) trial = 0ns;
    // A split guest can't wait that out after a slow proof: its channel would be given up, and
    // dialled again on the path that has just lost.
    probe.trusted_at = now + (channel_.pages_missing > 0 ? std::min(trial, kMostPatience) : trial);
  }
  probe.proved_at = now;
  candidate->timeouts = 0;
  if (tests_size(candidate->path)) stalled_since_[candidate->path.fallback].reset();
}

void PathFinder::on_probe_failed(LaneId id, Time now) {
  Candidate* candidate = find(id);
  if (candidate == nullptr) return;
  if (tests_size(candidate->path)) stalled_since_[candidate->path.fallback].reset();
  candidate->retry_at = now + kRetryAfterFailure;
  drop(*candidate);
}

void PathFinder::ping(Probe& probe, Time now) {
  probe.waiting_since = now;
  effects_.emplace_back(PingProbe{probe.id, padded_ping(now, probe.padding)});
}

void PathFinder::drop(Candidate& candidate) {
  if (candidate.probe) effects_.emplace_back(CloseProbe{candidate.probe->id});
  candidate.probe.reset();
}

}  // namespace ferry::transport
