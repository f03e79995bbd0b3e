#include "migration/pacer.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace ferry::migration {
namespace {

// Slower still, the gaps in an answer would look like silence. The ration spaces whole answers.
constexpr double kLeastRate = 100e3;
constexpr double kMostRate = 16e9;
constexpr double kFirstRate = 100e6;
constexpr double kRateOfOneLane = 550e6;  // what one thread at each end keeps up with

// The delay target.
constexpr Duration kLeastTarget = 80us;
constexpr double kQueuedBytes = 12 * kKiB;  // for each host
constexpr Duration kMostAllowance = 2ms;
constexpr Duration kNoise = 400us;  // a busy host answers up to this much late

// Growth, in each round.
constexpr double kLeastStep = 0.001;
constexpr double kMostStep = 0.25;
constexpr double kAcceleration = 1.12;
constexpr double kGainPerSecond = 100e6;  // for each host
constexpr double kMostAhead = 1.4;        // of what is delivered

constexpr Duration kTimeToDrain = 6ms;
constexpr Duration kDrainInterval = 250ms;
constexpr Duration kMemory = 3s;  // of a queue or a loss

// Competing: a window that is a little less bold than CUBIC's, since several hosts may do so.
constexpr double kBackOff = 0.7;
constexpr double kWindowGain = 450;  // bytes in each round trip, for each host
constexpr double kFloor = 0.5;
constexpr double kHeavyLoss = 0.2;

uint32_t lanes_for(double rate) { return static_cast<uint32_t>(rate / kRateOfOneLane) + 1; }

// Over about four rounds, or fewer if they are long.
void smooth(double& average, double sample, const Round& round) {
  average += (sample - average) * std::clamp(to_seconds(round.length) / 0.1, 0.25, 0.75);
}

}  // namespace

// Where one host has many migrations, so will its neighbours on the uplink. After a pause they all
// come back at once, to a link that may have lost most of its speed.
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
  delivered_ = loss_ = 0;
  slack_ = 0ns;
  lanes_ = 1;
  rounds_ = {};
  interrupted_.reset();
  state_ = Startup{};
}

void Pacer::change_path(std::string path) {
  share_.change_path(std::move(path));
  capacity_ = 0;
}

void Pacer::on_sample(uint32_t lane, const LaneSample& sample, Time now) {
  FERRY_CHECK(rate_ > 0);
  share_.on_sample(sample, now);
  const std::optional<Round> round = rounds_.add(lane, sample, now);
  if (round) end_round(*round, now);
}

void Pacer::end_round(const Round& round, Time now) {
  crowd_ = share_.crowd(now);
  path_ = share_.recall(now);
  path_.least_round_trip = std::min({path_.least_round_trip, round.quickest_ever, round.quickest});
  round_trip_ = round.quickest;
  if (delivered_ == 0) delivered_ = std::min(round.delivered(), pace_);
  smooth(delivered_, round.delivered(), round);
  capacity_ = std::max(capacity_, std::min(delivered_, rate_));

  if (const std::optional<uint64_t> ration = share_.ration(now)) {
    // The ration does the work meanwhile, and hands over at a rate that it has proved.
    pace_ = rate_ = static_cast<double>(*ration);
    capacity_ = loss_ = 0;
    interrupted_.reset();
    state_ = Startup{};
  } else {
    judge_losses(round, now);
    state_ = std::visit([&](auto state) { return next(state, round, now); }, state_);
  }
  rate_ = std::clamp(rate_, kLeastRate, kMostRate);
  pace_ = std::clamp(pace_, kLeastRate, rate_);
  // Changing the number of lanes upsets the rate for a moment, so it lags each way.
  lanes_ = std::clamp(lanes_, lanes_for(rate_ / 1.15), lanes_for(rate_ * 1.05));

  path_.capacity = capacity_ * crowd_.on_path;
  share_.record(path_, now);
}

// A latecomer has never seen the path empty, and takes a full queue for its length. So heavy loss
// counts as overload with or without a queue, and in every state.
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
  if (auto* compete = std::get_if<Compete>(&state_)) {
    compete->window = rate_ * to_seconds(round.quickest);
    compete->cut_at = now;
  } else if (!std::holds_alternative<Drain>(state_)) {
    state_ = Steady{kLeastStep};
  }
}

// A long path jitters even when it is empty, and its faults are slow anyway. A slow flow can't help
// a queue of a few of its own pages, and by tolerating more than a fast one it wins its share back.
Duration Pacer::target() const {
  const Duration jitter = std::min(path_.least_round_trip * 3 / 2, kMostAllowance);
  const double own_bytes = std::max(kQueuedBytes, kFirstRate / 2 * to_seconds(jitter));
  const Duration own = from_seconds(own_bytes / (rate_ * crowd_.sending));
  return std::max(kLeastTarget, jitter + std::min(own, std::max(kMostAllowance, 4 * jitter)));
}

Duration Pacer::queue(const Round& round) const {
  return round.is_fading ? 0ns : round.quickest - path_.least_round_trip;
}

// A busy host raises the average round trip. Only a real queue delays the quickest packet too.
bool Pacer::has_queue(const Round& round) const { return queue(round) > target() + kNoise; }

bool Pacer::has_priorities() const {
  const Priorities setting = share_.priorities();
  return setting == Priorities::kDetect ? path_.has_priorities : setting == Priorities::kHonoured;
}

// A rate that is not being used proves nothing about the link. What is short may be the window.
void Pacer::grow(double step, const Round& round) {
  const double most = kMostAhead * std::max(delivered_, round.delivered());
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

  // The average shows the least hint of a queue, but may be noise, or still fading after a stall.
  // So it can only keep the rate just under a capacity that a real queue has lately confirmed.
  const bool is_fading = round.is_fading || round.average > round.quickest + target() + kNoise;
  const Duration hint = is_fading ? queue(round) : round.average - path_.least_round_trip;
  if (hint > target() && delivered_ > 0.95 * capacity_ && now < capacity_met_at_ + kMemory / 2) {
    if (pace_ == rate_) rate_ *= 0.99;
    pace_ = rate_ * (1 - to_seconds(std::min(hint, kNoise)) / to_seconds(kTimeToDrain));
    return Steady{kLeastStep};
  }

  // Every host gains the same in a second, which evens out their shares. A slow flow hears late:
  // if a crowd of them overshoots by a step for a whole round, the queue must still be short.
  const double seconds = to_seconds(round.length);
  const double equal_gain = kGainPerSecond * seconds / (rate_ * crowd_.sending);
  const double recovery = delivered_ < 0.75 * capacity_ ? 1 : equal_gain;
  double step = std::max(steady.step, std::min(recovery, kMostStep / 5));
  step = std::min(step, to_seconds(kMostAllowance) / seconds);
  // But it has few rounds, so on an idle path its steps are not tiny.
  grow(std::max(step, std::min(seconds / (hint < target() / 3 ? 2 : 16), kMostStep)), round);
  return Steady{std::min(steady.step * kAcceleration, kMostStep)};
}

Pacer::State Pacer::meet_queue(const Round& round, Time now) {
  slack_ = 0ns;
  if (has_priorities() || now < path_.contested_until) return begin_competing(round, now);
  return begin_drain(round, now);
}

Pacer::Drain Pacer::begin_drain(const Round& round, Time now) {
  pace_ = rate_ * (1 - std::min(to_seconds(queue(round)) / to_seconds(kTimeToDrain), 0.5));
  const auto* steady = std::get_if<Steady>(&state_);
  return {now + round.quickest, queue(round), round.delivered(),
          steady != nullptr ? steady->step : kMostStep / 5};
}

// While our own queue drains the link is full, so what is delivered then is our true share of it.
Pacer::State Pacer::next(Drain drain, const Round& round, Time now) {
  drain.most_delivered = std::max(drain.most_delivered, round.delivered());
  if (!has_queue(round)) {
    interrupted_.reset();
    // A link that delivered the backlog faster than we had been sending only had a hiccup.
    if (drain.most_delivered > 1.2 * rate_) {
      pace_ = rate_;
      capacity_met_at_ = {};
      return Steady{drain.step_before};
    }
    rate_ = std::clamp(1.02 * std::max(drain.most_delivered, delivered_), pace_,
                       std::max(rate_, pace_));
    capacity_ = std::max(rate_, 0.9 * capacity_);
    capacity_met_at_ = now;
    pace_ = rate_ *= 0.99;
    return Steady{kLeastStep};
  }
  const Duration before = std::exchange(drain.queue, queue(round));
  if (before - drain.queue > std::min(before, round.length) / 8) {
    drain.futile_rounds = 0;
    return drain;
  }
  // A link that delivers far less than even the lower pace has slowed down.
  if (delivered_ < pace_ / 2) drain.most_delivered = capacity_ = delivered_;
  const double link = std::min(rate_, drain.most_delivered);
  if (pace_ > 0.51 * link) {
    pace_ = std::max({std::min(2 * pace_ - rate_, 0.9 * pace_), link / 2, pace_ / 8});
    drain.heeded_at = now + round.quickest;
  } else if (now >= drain.heeded_at && ++drain.futile_rounds == 2) {
    path_.contested_until = now + kMemory;
    return begin_competing(round, now);
  }
  return drain;
}

// Were each host to test the queue in its own time, each would take the others for other traffic.
Pacer::Compete Pacer::begin_competing(const Round& round, Time now) {
  const double rate = capacity_ > rate_ / 2 ? capacity_ * kFloor : rate_ / 2;
  Compete compete = interrupted_.value_or(Compete{rate * to_seconds(round.quickest), now});
  interrupted_.reset();
  compete.drain_at = share_.next_beat(kDrainInterval, now + 8 * round.length);
  pace_ = rate_ = std::max(capacity_ * kFloor, compete.window / to_seconds(round.quickest));
  return compete;
}

Pacer::State Pacer::next(Compete compete, const Round& round, Time now) {
  if (queue(round) <= target()) {
    pace_ = rate_;
    return Steady{kMostStep / 5};
  }
  judge_priorities(round, compete, now);
  if (now >= compete.drain_at && !has_priorities()) {
    interrupted_ = compete;
    return begin_drain(round, now);
  }
  const double round_trip = to_seconds(round.quickest);
  const double round_trips = to_seconds(round.length) / round_trip;
  if (round.lost_bytes > 0) {
    if (now - compete.cut_at > 2 * round.quickest) {
      compete.window *= kBackOff;
      compete.cut_at = now;
    }
  } else if (rate_ < kMostAhead * delivered_) {
    // Until the first loss it grows by a share, as TCP's slow start does.
    const double gain =
        compete.cut_at == Time() ? compete.window / 16 : kWindowGain / crowd_.sending;
    compete.window += std::min(gain * round_trips, compete.window / 16);
  }
  const double wanted = std::max(capacity_ * kFloor, compete.window / round_trip);
  pace_ = rate_ = std::min(wanted, 1.9 * std::max(delivered_, round.delivered()));
  return compete;
}

// TCP's average takes a while to show a queue, so only one that has stood for long can tell.
void Pacer::judge_priorities(const Round& round, const Compete& compete, Time now) {
  constexpr int kVotesNeeded = 16;
  if (!round.urgent_average || now - compete.since < kDrainInterval / 2) return;
  const bool overtook = *round.urgent_average - path_.least_round_trip < queue(round) / 4;
  priority_votes_ = std::clamp(priority_votes_ + (overtook ? 1 : -1), -kVotesNeeded, kVotesNeeded);
  if (std::abs(priority_votes_) == kVotesNeeded) path_.has_priorities = overtook;
}

uint64_t Pacer::lane_rate(uint32_t lanes_up) const {
  return static_cast<uint64_t>(pace_) / lanes(lanes_up);
}

// Until the rate is borne out, it is the window that keeps a crowd from flooding the link.
uint64_t Pacer::window_pages() const {
  const bool competes = std::holds_alternative<Compete>(state_) || interrupted_;
  const Duration empty = delivered_ > 0 ? path_.least_round_trip : 0ns;
  const Duration ahead = 3ms + slack_ + 4 * empty + (competes ? 2 * round_trip_ : 0ns);
  return static_cast<uint64_t>(std::min(rate_, 2 * delivered_) * to_seconds(ahead)) / kPageBytes;
}

std::string_view Pacer::state_name() const {
  constexpr std::array<std::string_view, 4> kNames = {"startup", "steady", "drain", "compete"};
  return kNames.at(state_.index());
}

}  // namespace ferry::migration
