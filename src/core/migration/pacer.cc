#include "core/migration/pacer.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace ferry::migration {
namespace {

// At a lower pace, the gaps within one answer would look like silence. A ration goes lower by
// spacing whole answers.
constexpr double kLeastRate = 100e3;
constexpr double kVerySlow = 2e6;  // for a host
constexpr double kMostRate = 16e9;
constexpr double kFirstRate = 100e6;
constexpr double kRateOfOneLane = 550e6;  // what one thread at each end keeps up with

// The delay target: how long a queue the pacer accepts.
constexpr Duration kLeastTarget = 80us;
constexpr double kQueuedBytes = 12 * kKiB;  // for each host
constexpr Duration kMostAllowance = 2ms;
constexpr Duration kNoise = 400us;  // a busy host answers up to this much late

// Growth, in each round.
constexpr double kLeastStep = 0.001;
constexpr double kRecoveryStep = 0.05;
constexpr double kMostStep = 0.25;
constexpr double kAcceleration = 1.1;
constexpr double kGainPerSecond = 100e6;  // for each host
constexpr double kMostAhead = 1.4;        // the most that the rate may be, over what is delivered

constexpr Duration kWindowAhead = 3ms;  // the window covers this long, in case a thread is late
// A slow migration's window is made this large, within this time. Its fetches are then of 40 pages.
constexpr double kRoomyWindow = 640 * kKiB;
constexpr Duration kLongestWindow = 16ms;
constexpr double kLeastRoomyRate = 8e6;
constexpr double kMostRoomyDrains = 12;  // each second
constexpr Duration kTimeToDrain = 6ms;
constexpr Duration kDrainInterval = 250ms;
constexpr double kPatientBytes = 768 * kKiB;
constexpr Duration kMostPatience = 1s;
constexpr Duration kMemory = 3s;  // how long a loss, or a measured capacity, is believed

// Each sign of other traffic adds this much suspicion, which fades in real time. A path with more
// than four times as much is contested.
constexpr Duration kSuspicion = 200ms;
constexpr Duration kMostSuspicion = 5s;
constexpr double kFloor = 0.55;  // a competing pacer keeps this share of the capacity
constexpr double kBackOff = 0.7;
constexpr double kHeavyLoss = 0.2;

uint32_t lanes_for(double rate) { return static_cast<uint32_t>(rate / kRateOfOneLane) + 1; }

// A moving average over about four rounds, or fewer if the rounds are long.
void smooth(double& average, double sample, const Round& round) {
  average += (sample - average) * std::clamp(to_seconds(round.length) / 0.1, 0.25, 0.75);
}

}  // namespace

// A host with many migrations starts each much more slowly, because its neighbours on the uplink
// probably have many too. After a pause the old capacity is forgotten, since the link may have lost
// most of its speed.
void Pacer::start(Time now) {
  crowd_ = share_.crowd(now);
  path_ = share_.recall(now);
  const double crowd = crowd_.migrations;
  if (rate_ > 0) {
    rate_ = kFirstRate / (crowd * crowd);
    if (capacity_ > 0) rate_ = std::min(rate_, capacity_ / 2);
    capacity_ = 0;
  } else {
    capacity_ = path_.capacity / crowd_.on_path;
    rate_ = (path_.capacity > 0 ? path_.capacity / 2 : kFirstRate) / (crowd * crowd);
  }
  pace_ = rate_ = std::max(rate_, kLeastRate);
  delivered_ = loss_ = floor_ = 0;
  slack_ = 0ns;
  lanes_ = 1;
  empty_at_ = now;
  rounds_ = {};
  window_.reset();
  state_ = Startup{};
}

void Pacer::change_path(std::string path) {
  share_.change_path(std::move(path));
  capacity_ = 0;
}

void Pacer::on_sample(uint32_t lane, const LaneSample& sample, Time now) {
  FERRY_CHECK(rate_ > 0);
  share_.on_sample(sample, now);
  if (const std::optional<uint64_t> ration = share_.ration(now)) return follow_ration(*ration);
  const std::optional<Round> round = rounds_.add(lane, sample, now);
  if (round) end_round(*round, now);
}

// While there is a ration, it sets the rate. Startup continues from there when it ends, and must
// not be judged by a round that began in the overload.
void Pacer::follow_ration(uint64_t ration) {
  pace_ = rate_ = std::max(static_cast<double>(ration), kLeastRate);
  delivered_ = capacity_ = loss_ = floor_ = 0;
  rounds_ = {};
  window_.reset();
  state_ = Startup{};
}

// A very slow migration has so few rounds that its neighbours' queue could keep it slow for good,
// and it adds next to nothing to that queue. So it yields only to loss, as TCP does.
void Pacer::hold_floor(const Round& round) {
  const double factor = round.lost_bytes > 0 ? 0.5 : std::exp2(to_seconds(round.length));
  floor_ = std::min({std::max(floor_, kLeastRate) * factor, kMostAhead * round.delivered(),
                     kVerySlow / crowd_.migrations});
  rate_ = std::max(rate_, floor_);
  pace_ = std::max(pace_, floor_);
}

void Pacer::end_round(const Round& round, Time now) {
  crowd_ = share_.crowd(now);
  path_ = share_.recall(now);
  // Only TCP's own least round trip is believed, because TCP never times a packet that was sent
  // twice (Karn's rule). A lane's stopwatch does, and may pair the copy with the original's
  // acknowledgement. One such sample would make the empty path look like a queue from then on.
  path_.least_round_trip = std::min(path_.least_round_trip, round.quickest_ever);
  round_trip_ = round.quickest;
  drains_per_s_ *= std::exp(-to_seconds(round.length));
  if (!is_short_path() || queue(round) < jitter() + kNoise) empty_at_ = now;
  if (delivered_ == 0) delivered_ = std::min(round.delivered(), pace_);
  smooth(delivered_, round.delivered(), round);
  capacity_ = std::max(capacity_, std::min(delivered_, rate_));

  judge_losses(round, now);
  state_ = std::visit([&](auto state) { return next(state, round, now); }, state_);
  hold_floor(round);
  rate_ = std::clamp(rate_, kLeastRate, kMostRate);
  pace_ = std::clamp(pace_, kLeastRate, rate_);
  // Changing the number of lanes upsets the rate for a moment, so the number changes with
  // hysteresis.
  lanes_ = std::clamp(lanes_, lanes_for(rate_ / 1.15), lanes_for(rate_ * 1.05));

  path_.capacity = capacity_ * crowd_.on_path;
  share_.record(path_, now);
}

// A migration that starts behind a full queue mistakes that queue for the length of the path. So
// heavy loss always lowers the rate, whether or not a queue is seen.
void Pacer::judge_losses(const Round& round, Time now) {
  const auto lost = static_cast<double>(round.lost_bytes);
  const double share = lost / (lost + static_cast<double>(round.delivered_bytes));
  smooth(loss_, share, round);
  if (round.lost_bytes == 0) return;
  if (loss_ < kHeavyLoss && !has_queue(round)) {
    if (std::holds_alternative<Steady>(state_) || std::holds_alternative<Startup>(state_)) {
      lossy_until_ = now + kMemory;
    }
    return;
  }
  if (loss_ < kHeavyLoss || share < kHeavyLoss) return;
  lossy_until_ = now;
  capacity_ = std::min(capacity_, delivered_);
  rate_ = std::clamp(round.delivered(), rate_ / 4, rate_) * kBackOff;
  if (std::holds_alternative<Startup>(state_) || std::holds_alternative<Steady>(state_)) {
    state_ = Steady{kLeastStep};
  }
}

// The target is the path's own jitter, plus the time to send a few pages. That makes it larger for
// a slow flow, which then yields later than a fast one and wins back its share.
Duration Pacer::target() const {
  const double own_bytes = std::max(kQueuedBytes, kFirstRate / 2 * to_seconds(jitter()));
  const Duration own = from_seconds(own_bytes / (rate_ * crowd_.sending));
  // A long path has more jitter for its length, and a target below a path's jitter starves a flow
  // on an empty link (Arun et al., SIGCOMM 2022).
  const Duration margin = is_short_path() ? jitter() : jitter() * 3 / 2;
  return std::max(kLeastTarget, margin + std::min(own, std::max(kMostAllowance, 4 * jitter())));
}

Duration Pacer::jitter() const { return std::min(path_.least_round_trip * 3 / 2, kMostAllowance); }

Duration Pacer::queue(const Round& round) const {
  return round.is_fading ? 0ns : std::max(round.quickest - path_.least_round_trip, 0ns);
}

// A busy host raises the average round trip. Only a real queue delays the quickest packet too.
bool Pacer::has_queue(const Round& round) const { return queue(round) > target() + kNoise; }

// Slower migrations accept a longer queue than we do, so only a longer one still can be other
// traffic's.
bool Pacer::may_be_others(const Round& round) const {
  return queue(round) > (is_short_path() ? 4 : 5) * jitter();
}

// On a long path, jitter alone makes queues come and go, so the weak signs of other traffic mean
// nothing there.
bool Pacer::is_short_path() const { return path_.least_round_trip < kNoise; }

bool Pacer::has_priorities() const {
  const Priorities setting = share_.priorities();
  return setting == Priorities::kDetect ? path_.has_priorities : setting == Priorities::kHonoured;
}

// The rate grows only while it is being used, since an unused rate proves nothing about the link.
// If it is not, late threads may be the cause, so the window grows instead.
void Pacer::grow(double step, const Round& round) {
  const double most = kMostAhead * std::max(delivered_, round.delivered());
  rate_ = std::max(rate_,
                   std::min(delivered_, round.delivered()) / 2);  // a backlog can outrun the pace
  if (rate_ * (1 + step) > most) slack_ = std::min<Duration>(slack_ + 500us, 20ms);
  pace_ = rate_ = std::clamp(most, rate_, rate_ * (1 + step));
}

Pacer::State Pacer::next(Startup, const Round& round, Time now) {
  if (has_queue(round)) return meet_queue(round, now);
  grow(kMostStep, round);
  return Startup{};
}

Pacer::State Pacer::next(Steady steady, const Round& round, Time now) {
  if (has_queue(round)) return meet_queue(round, now);
  if (now >= path_.suspected_until) window_.reset();

  // The average round trip shows even a short queue, but a busy host or an old stall raises it too.
  // So it may only hold the rate just under a capacity that a real queue has recently confirmed.
  const bool is_fading = round.is_fading || round.average > round.quickest + target() + kNoise;
  const Duration hint = is_fading ? queue(round) : round.average - path_.least_round_trip;
  if (hint > target() && delivered_ > 0.95 * capacity_ && now < capacity_met_at_ + kMemory / 2) {
    const double dip = to_seconds(std::min(hint, kNoise)) / to_seconds(kTimeToDrain);
    rate_ *= 1 - dip / 4;
    pace_ = rate_ * (1 - dip);
    return Steady{kLeastStep};
  }

  // Every host gains the same rate each second, which evens out their shares. The step is limited
  // when rounds are long: if many slow flows overshoot by a step for a whole round, the queue must
  // still be short.
  const double seconds = to_seconds(round.length);
  const double equal_gain = kGainPerSecond * seconds / (rate_ * crowd_.sending);
  const double recovery = delivered_ < 0.75 * capacity_ ? 1 : equal_gain;
  double step = std::max(steady.step, std::min(recovery, kRecoveryStep));
  step = std::min(step, to_seconds(kMostAllowance) / seconds);
  // A slow flow has few rounds, so it is also given a least gain each second: half of its rate on
  // an idle path, and in any case its part of the lowest rate.
  const double least_gain =
      std::max(hint < target() / 3 ? 0.5 : 0, kLeastRate / (rate_ * crowd_.sending));
  grow(std::max(step, std::min(least_gain * seconds, kMostStep)), round);
  return Steady{std::min(steady.step * kAcceleration, kMostStep)};
}

Pacer::State Pacer::meet_queue(const Round& round, Time now) {
  slack_ = 0ns;
  // A few of our own migrations empty their queue many times a second. Behind one that only dips,
  // each drain would seem to work, and would lower the rate for nothing.
  const bool never_empties = rate_ > kVerySlow / 2 && now > empty_at_ + kDrainInterval / 2;
  if (never_empties && crowd_.migrations < kLeastCrowd && !is_contested(now)) {
    suspect(kMostSuspicion, now);
  }
  if (has_priorities() || is_contested(now)) return begin_competing(round, now);
  return begin_drain(round, now);
}

Pacer::Drain Pacer::begin_drain(const Round& round, Time now) {
  pace_ = rate_ * (1 - std::min(to_seconds(queue(round)) / to_seconds(kTimeToDrain), 0.5));
  ++drains_per_s_;
  const auto* steady = std::get_if<Steady>(&state_);
  return {.began_at = now - round.length,
          .cut_at = now,
          .yielding_since = now,
          .queue = queue(round),
          .delivered_bytes = static_cast<double>(round.delivered_bytes),
          .step_before = steady != nullptr ? steady->step : kRecoveryStep};
}

Pacer::State Pacer::next(Drain drain, const Round& round, Time now) {
  drain.delivered_bytes += static_cast<double>(round.delivered_bytes);
  // While our own queue stands the link is full, so what is delivered is our true share of it.
  const double link = drain.delivered_bytes / to_seconds(now - drain.began_at);
  // If the link delivers the backlog faster than we had been sending, it only stalled for a moment,
  // and our rate was not the cause. The excess must be over a few pages, since answers arrive in
  // lumps.
  const double excess = (round.delivered() - 1.1 * rate_) * to_seconds(round.length);
  drain.was_hiccup |= round.delivered() > 1.3 * rate_ && excess > 3 * kQueuedBytes;
  // A roomy window lets no such burst out after a stall. The sign is then a queue that goes at
  // once.
  const double yielded_s = (1 - pace_ / rate_) * to_seconds(round.length);
  drain.vanished =
      has_roomy_window() && !drain.lasted && to_seconds(drain.queue - queue(round)) > 2 * yielded_s;
  if (!has_queue(round)) return end_drain(drain, link, now);
  const bool can_yield_more = pace_ > std::max(floor_, kLeastRate);
  if (can_yield_more && pace_ > 0.9 * link) drain.yielding_since = now;
  const Duration shrunk = std::exchange(drain.queue, queue(round)) - queue(round);
  drain.lasted = true;
  const Time sent_at = now - round.length - round.quickest;  // the round's first packets
  drain.grew |=
      sent_at >= drain.cut_at && may_be_others(round) && -shrunk > std::max(kNoise, target()) / 8;
  if (shrunk > std::min(queue(round), round.length) / 8) {
    drain.futile_rounds = 0;
    return drain;
  }
  if (can_yield_more && pace_ > 0.65 * link) {
    // A link that delivers far less than even the lower pace has slowed down.
    if (delivered_ < pace_ / 2) capacity_ = delivered_;
    pace_ = std::max(std::min(link, pace_) * kBackOff, pace_ / 8);
  } else if (sent_at >= drain.yielding_since && ++drain.futile_rounds >= 2 &&
             now - drain.yielding_since >= patience(now)) {
    if (!may_be_others(round)) return end_drain(drain, link, now);
    suspect(window_ ? kMostSuspicion : 6 * kSuspicion, now);
    return begin_competing(round, now);
  }
  return drain;
}

// How long a queue must outlast our yielding before we call it other traffic's. A host with many
// slow migrations is probably one of a crowd, whose members need dozens of answers to see the queue
// and yield. If one of them competed too soon, it would make all the others' drains fail as well.
Duration Pacer::patience(Time now) const {
  if (crowd_.migrations < kLeastCrowd || is_contested(now)) return 0ns;
  return std::min(from_seconds(kPatientBytes / rate_), kMostPatience);
}

Pacer::Steady Pacer::end_drain(const Drain& drain, double link, Time now) {
  // A short burst of other traffic ends before a drain can fail, but it leaves one of two signs:
  // the queue grew while we yielded, or the link carried nearly our whole rate. A large step in our
  // own rate leaves the same signs, so they don't count after one.
  const bool carried_our_rate = drain.lasted && link > 0.9 * rate_ && is_short_path();
  if (is_contested(now)) {
    suspect(-4 * kSuspicion, now);
  } else if (drain.step_before < kRecoveryStep && (drain.grew || carried_our_rate)) {
    suspect(kSuspicion / crowd_.on_path, now);
  }
  if (drain.was_hiccup) {
    pace_ = rate_;
    capacity_met_at_ = {};
    return {drain.step_before};
  }
  // A drain of one round is too short to measure the link, so the smoothed rate counts too.
  if (!drain.lasted) link = 1.01 * std::max(link, delivered_);
  rate_ = std::clamp(link, pace_, std::max(rate_, pace_));
  capacity_ = std::max(rate_, 0.9 * capacity_);
  // Otherwise a host that stalls now and then would confirm any rate as the capacity, for good.
  capacity_met_at_ = drain.vanished ? Time{} : now;
  pace_ = rate_ *= 0.99;
  return {kLeastStep};
}

// Suspicion is kept as the time at which it will have faded.
void Pacer::suspect(Duration more, Time now) {
  path_.suspected_until =
      std::min(std::max(path_.suspected_until, now) + more, now + kMostSuspicion);
}

bool Pacer::is_contested(Time now) const { return path_.suspected_until > now + 4 * kSuspicion; }

// The window is kept across the gaps between bursts, as TCP's is. All hosts drain at the same
// moments of the wall clock, because a host that drained alone would mistake the others for other
// traffic.
Pacer::Compete Pacer::begin_competing(const Round& round, Time now) {
  if (!window_) window_.emplace(std::min(rate_, 2 * delivered_) / 2 * to_seconds(round.quickest));
  follow_window(round);
  // Each drain gives up our share for a while, so drains are rarer once one has failed twice.
  const bool is_sure =
      path_.suspected_until > now + kMostSuspicion / 2 || round.length > kDrainInterval / 8;
  return {.since = now,
          .drain_at = share_.next_beat(kDrainInterval * (is_sure ? 4 : 1), now),
          .delivered_before = delivered_};
}

Pacer::State Pacer::next(Compete compete, const Round& round, Time now) {
  judge_priorities(round, compete, now);
  compete.delivered_bytes += static_cast<double>(round.delivered_bytes);
  if (!has_priorities()) {
    if (queue(round) <= target()) {
      // If the queue went although we had hardly yielded, it was a burst of other traffic.
      const double sent = compete.delivered_bytes / to_seconds(now - compete.since);
      if (sent > kBackOff * compete.delivered_before && is_short_path()) suspect(kSuspicion, now);
      return Steady{kRecoveryStep};
    }
    if (now >= compete.drain_at) return begin_drain(round, now);
  }
  window_->on_round(round, crowd_.sending, window_->rate(round) < 2 * delivered_, now);
  follow_window(round);
  return compete;
}

void Pacer::follow_window(const Round& round) {
  window_->raise_to(capacity_ * kFloor * to_seconds(round.quickest));
  pace_ = rate_ =
      std::min(window_->rate(round), kMostAhead * std::max(delivered_, round.delivered()));
}

// Priorities are honoured if the urgent lane's round trip stays short behind a long queue. TCP's
// average is slow to rise, so only a queue that has stood for a while is used.
void Pacer::judge_priorities(const Round& round, const Compete& compete, Time now) {
  constexpr int kVotesNeeded = 16;
  if (!round.urgent_average || !has_queue(round) || now - compete.since < kDrainInterval / 2) {
    return;
  }
  const bool overtook = *round.urgent_average - path_.least_round_trip < queue(round) / 4;
  priority_votes_ = std::clamp(priority_votes_ + (overtook ? 1 : -1), -kVotesNeeded, kVotesNeeded);
  if (std::abs(priority_votes_) == kVotesNeeded) path_.has_priorities = overtook;
}

// A lone migration competes on two lanes. One lane's own TCP can stay under a fair share for
// seconds after a loss.
uint32_t Pacer::lanes(uint32_t lanes_up) const {
  return std::min(std::max(lanes_, window_ && crowd_.sending == 1 ? 2U : 1U), lanes_up);
}

uint64_t Pacer::lane_rate(uint32_t lanes_up) const {
  return static_cast<uint64_t>(pace_) / lanes(lanes_up);
}

// A fetch costs both hosts about as much CPU whatever its size, so a settled pacer leaves room for
// large ones. Their answers wait in the source's socket, and not in the network. A fast migration
// has that room anyway. A very slow one is probably in a crowd, which needs its window as a brake.
// And one that drains often may be among bursts, which the long rounds of large fetches would hide.
bool Pacer::has_roomy_window() const {
  return rate_ >= kLeastRoomyRate && rate_ * to_seconds(kWindowAhead) < kRoomyWindow && !window_ &&
         drains_per_s_ < kMostRoomyDrains && !std::holds_alternative<Startup>(state_);
}

// The window follows what has been delivered, so that migrations with an untested rate cannot flood
// the link.
uint64_t Pacer::window_pages() const {
  const bool competes = window_.has_value();
  const Duration empty = delivered_ > 0 ? path_.least_round_trip : 0ns;
  const Duration ahead = kWindowAhead + slack_ + 4 * empty + (competes ? 2 * round_trip_ : 0ns);
  const double rate = std::min(rate_, 2 * delivered_);
  double bytes = rate * to_seconds(ahead);
  if (has_roomy_window()) {
    bytes = std::max(bytes, std::min(rate * to_seconds(kLongestWindow), kRoomyWindow));
  }
  return static_cast<uint64_t>(bytes) / kPageBytes;
}

}  // namespace ferry::migration
