#include "core/transport/pinger.h"

#include <algorithm>

namespace ferry::transport {
namespace {

// A blocked vCPU is worth a ping after a few round trips. Other answers come at the pace of bulk
// transfer, and nobody is stalled by them.
constexpr Duration kLeastUrgentWait = 1ms;
constexpr int kUrgentRoundTrips = 3;
constexpr Duration kLeastOtherWait = 20ms;
constexpr int kOtherRoundTrips = 8;
// When small pongs come and pages don't, a padded pong shows whether size is the reason. It costs
// a whole packet, so a crowd on a thin link must not ask for it often.
constexpr Duration kBulkWaitBeforePadding = 1s;
// On an overloaded path most answers are late, and every ping makes the others later. The first
// comes sooner, because only a ping that goes unanswered leads to the other network.
constexpr Duration kFirstCongestedWait = 250ms;
constexpr Duration kLeastCongestedWait = 500ms;

uint64_t stamp(Time time) { return time.time_since_epoch().count(); }

void track(std::optional<Time>& since, bool awaited, Time now) {
  since = awaited ? since.value_or(now) : std::optional<Time>();
}

}  // namespace

wire::LaneMessage::Ping padded_ping(Time now, size_t padding) {
  wire::LaneMessage::Ping ping;
  ping.set_sent_at_ns(stamp(now));
  ping.set_answer_padding(padding);
  ping.mutable_padding()->resize(padding);
  return ping;
}

void Pinger::restart() {
  const std::optional<Duration> round_trip = round_trip_;
  *this = {};
  round_trip_ = round_trip;
}

void Pinger::demand_proof() { proof_wanted_ = true; }

void Pinger::on_answer(uint32_t lane) {
  any_awaited_since_.reset();
  if (lane == kUrgentLane) urgent_awaited_since_.reset();
}

void Pinger::on_pong(const wire::LaneMessage::Pong& pong, Time now) {
  if (pong.sent_at_ns() > stamp(now)) return;
  if (proof_asked_at_ && pong.sent_at_ns() >= stamp(*proof_asked_at_) &&
      pong.padding().size() >= padding_) {
    proof_asked_at_.reset();
  }
  // It falls at once and rises slowly, so a pong that waited behind a lost packet teaches little.
  const Duration sample(stamp(now) - pong.sent_at_ns());
  const Duration before = round_trip_.value_or(sample);
  round_trip_ = std::min(sample, before + std::min((sample - before) / 4, before + 1ms));
}

// Each further ping waits half as long as the whole wait so far.
Time Pinger::ping_at(const std::optional<Time>& since, Duration first_wait) const {
  if (!since) return Time::max();
  const Time last = std::max(*since, pinged_at_);
  const Duration congested_wait = last == *since ? kFirstCongestedWait : kLeastCongestedWait;
  return last + std::max({first_wait, (last - *since) / 2, congested_ ? congested_wait : 0ns});
}

// Once in each wait. On a starved link a fault's turn may be 12 s away, and only its page would
// show a black hole.
Time Pinger::size_doubted_at() const {
  if (!any_awaited_since_ || padded_at_ >= *any_awaited_since_) return Time::max();
  return *any_awaited_since_ + kBulkWaitBeforePadding * (congested_ ? 3 : 1);
}

Time Pinger::deadline() const {
  return std::min(
      {fault_awaits_turn_ ? size_doubted_at() : Time::max(),
       ping_at(urgent_awaited_since_, std::max(kLeastUrgentWait, kUrgentRoundTrips * round_trip())),
       ping_at(any_awaited_since_, std::max(kLeastOtherWait, kOtherRoundTrips * round_trip()))});
}

std::optional<wire::LaneMessage::Ping> Pinger::poll(Awaited awaited, bool unanswered, Time now) {
  track(urgent_awaited_since_, awaited == Awaited::kFault || unanswered, now);
  track(any_awaited_since_, awaited != Awaited::kNothing, now);
  fault_awaits_turn_ = awaited == Awaited::kFault && starved_;
  if (!proof_wanted_ && now < deadline()) return std::nullopt;

  // The ping itself may be lost, and is then followed up as quickly as a fault would be.
  track(urgent_awaited_since_, true, now);
  pinged_at_ = now;
  if (std::exchange(proof_wanted_, false)) {
    proof_asked_at_ = now;
    return padded_ping(now, padding_);
  }
  wire::LaneMessage::Ping ping;
  ping.set_sent_at_ns(stamp(now));
  if ((awaited == Awaited::kBulk || fault_awaits_turn_) && now >= size_doubted_at()) {
    padded_at_ = now;
    ping.set_answer_padding(padding_);
  }
  return ping;
}

}  // namespace ferry::transport
