#include "core/transport/budget.h"

#include <algorithm>
#include <cmath>

#include "core/transport/patience.h"

namespace ferry::transport {
namespace {

constexpr Duration kSendingLately = 100ms;
constexpr Duration kHeardLately = 5s;  // longer than an answer waits for its turn
// Of a full Ethernet frame, with the gap after it, this much is TCP's payload.
constexpr double kPayload = 1448.0 / 1538;
constexpr double kLeastForBulk = 0.5;  // of the link, since only bulk puts an end to the faults

}  // namespace

Budget::Budget(uint32_t link_mbit)
    : link_(link_mbit != 0 ? link_mbit * 1e6 / 8 * kPayload : INFINITY) {}

void Budget::set_wall_clock_offset(Duration offset) {
  const MutexLock held(mutex_);
  wall_clock_offset_ = offset;
}

uint32_t Budget::lanes_to_fill(Duration round_trip) const {
  return 1 + static_cast<uint32_t>(std::min<double>(
                 kMaxLanes - 2, link_ * to_seconds(round_trip) / kFlightOfOneLane));
}

bool Budget::is_rationed(Time now) const {
  const MutexLock held(mutex_);
  return rations_.pool().rate(now).has_value();
}

bool Budget::is_overloaded(Time now) const {
  const MutexLock held(mutex_);
  return rations_.pool().is_needed(now);
}

bool Budget::is_starved(Time now) const {
  const MutexLock held(mutex_);
  const Ration& pool = rations_.pool();
  return pool.is_needed(now) && is_starvation(static_cast<uint64_t>(*pool.rate(now)) /
                                              std::max<size_t>(shares_.size(), 1));
}

Budget::Share::Share(Budget& budget, std::string path) : budget_(budget), path_(std::move(path)) {
  const MutexLock held(budget_.mutex_);
  budget_.shares_.push_back(this);
}

Budget::Share::~Share() {
  const MutexLock held(budget_.mutex_);
  std::erase(budget_.shares_, this);
  leave_path();
}

uint32_t Budget::Share::migrations() const {
  const MutexLock held(budget_.mutex_);
  return budget_.shares_.size();
}

// A migration may have an equal part of what the others' faults leave of the link. Or it may keep
// its rate, and add an equal part of what is unused. If each took all of that, a crowd would keep
// the link's queue full.
Budget::Share::Part Budget::Share::claim(Rates rates, Time now) {
  const MutexLock held(budget_.mutex_);
  rates_ = rates;
  sent_at_ = now;
  uint32_t senders = 1;
  Rates others;
  for (const Share* share : budget_.shares_) {
    if (share == this || share->sent_at_ + kSendingLately < now) continue;
    ++senders;
    others.bulk += share->rates_.bulk;
    others.faults += share->rates_.faults;
  }
  const double room = std::max(budget_.link_ - others.faults, budget_.link_ * kLeastForBulk);
  const double used = rates.bulk + others.bulk;
  const double link = std::max(room / senders, rates.bulk + (room - used) / senders);
  // The kernel does not make up for the time in which a lane was idle or its timer was late. So the
  // paces may exceed the link by as much as the host's lanes together fall short of it.
  return {senders, link, link * std::max(room / std::max(used, 1.0), 1.0)};
}

void Budget::Share::change_path(std::string path) {
  const MutexLock held(budget_.mutex_);
  leave_path();
  path_ = std::move(path);
}

void Budget::Share::leave_path() {
  for (AnswerQueue* queue : budget_.rations_.queues(path_)) queue->remove(this);
  const auto stays = [this](const Share* share) { return share != this && share->path_ == path_; };
  if (std::ranges::none_of(budget_.shares_, stays)) budget_.rations_.forget(path_);
}

Rations::Limit& Budget::Share::limit(Time now) const { return budget_.rations_.of(path_, now); }

uint32_t Budget::Share::rationed(Time now) const {
  const Rations::Limit& ours = limit(now);
  if (!ours.ration.rate(now)) return 1;
  uint32_t count = 1;
  for (const Share* share : budget_.shares_) {
    count += share != this && now < share->heard_at_ + kHeardLately &&
             &budget_.rations_.of(share->path_, now) == &ours;
  }
  return count;
}

void Budget::Share::on_resumed(Time now) {
  const MutexLock held(budget_.mutex_);
  heard_at_ = now;
  budget_.rations_.on_resumed(path_, now);
}

Duration Budget::Share::on_sample(const LaneSample& sample, Time now) {
  const MutexLock held(budget_.mutex_);
  heard_at_ = now;
  budget_.rations_.on_sample(path_, sample, rationed(now), now);
  Duration& least = budget_.least_round_trips_.try_emplace(path_, Duration::max()).first->second;
  if (sample.least_round_trip > 0ns) least = std::min(least, sample.least_round_trip);
  return std::min(least, sample.round_trip);
}

std::optional<uint64_t> Budget::Share::ration(Time now) const {
  const MutexLock held(budget_.mutex_);
  const std::optional<double> rate = limit(now).ration.rate(now);
  if (!rate) return std::nullopt;
  return static_cast<uint64_t>(*rate) / rationed(now) + 1;
}

bool Budget::Share::is_overloaded(Time now) const {
  const MutexLock held(budget_.mutex_);
  return limit(now).ration.is_needed(now);
}

std::optional<Time> Budget::Share::ask_to_send(const AnswerQueue::Answer& answer, Time now) {
  const MutexLock held(budget_.mutex_);
  auto& [ration, queue] = limit(now);
  const std::optional<double> rate = ration.rate(now);
  if (!rate) return std::nullopt;
  const std::optional<Time> again_at =
      queue.ask(this, answer, *rate, rationed(now), now, ration.is_calm(now));
  if (!again_at) wake_first(queue);
  return again_at;
}

void Budget::Share::on_receipt(uint64_t fetch, Time now) {
  const MutexLock held(budget_.mutex_);
  for (AnswerQueue* queue : budget_.rations_.queues(path_)) {
    queue->on_receipt(this, fetch, now);
    wake_first(*queue);
  }
}

void Budget::Share::wake_first(const AnswerQueue& queue) const {
  const auto* first = static_cast<const Share*>(queue.first());
  if (first != nullptr && first != this && first->wake_) first->wake_();
}

void Budget::Share::leave_queue() {
  const MutexLock held(budget_.mutex_);
  for (AnswerQueue* queue : budget_.rations_.queues(path_)) queue->remove(this);
}

void Budget::Share::set_wake(std::function<void()> wake) {
  const MutexLock held(budget_.mutex_);
  wake_ = std::move(wake);
}

Time Budget::Share::next_beat(Duration period, Time now) const {
  const MutexLock held(budget_.mutex_);
  return now + period - (now.time_since_epoch() + budget_.wall_clock_offset_) % period;
}

}  // namespace ferry::transport
