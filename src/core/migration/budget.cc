#include "core/migration/budget.h"

#include <algorithm>

namespace ferry::migration {
namespace {

constexpr Duration kSendingLately = 1s;
constexpr Duration kHeardLately = 5s;  // longer than an answer waits for its turn
// Routes and links change, so a path that has not been used for this long is measured afresh.
constexpr Duration kKnowledgeLifetime = 10min;

}  // namespace

void Budget::set_wall_clock_offset(Duration offset) {
  const MutexLock held(mutex_);
  wall_clock_offset_ = offset;
}

bool Budget::is_rationed(Time now) const {
  const MutexLock held(mutex_);
  return ration_.rate(now).has_value();
}

bool Budget::is_overloaded(Time now) const {
  const MutexLock held(mutex_);
  return ration_.is_needed(now);
}

uint32_t Budget::rationed(Time now) const {
  const auto is_active = [&](const Share* share) { return now < share->heard_at_ + kHeardLately; };
  return std::max<uint32_t>(std::ranges::count_if(shares_, is_active), 1);
}

void Budget::wake_first(const Share* but) const {
  const auto* first = static_cast<const Share*>(queue_.first());
  if (first != nullptr && first != but && first->wake_) first->wake_();
}

Budget::Share::Share(Budget& budget, std::string path) : budget_(budget), path_(std::move(path)) {
  const MutexLock held(budget_.mutex_);
  budget_.shares_.push_back(this);
}

Budget::Share::~Share() {
  const MutexLock held(budget_.mutex_);
  std::erase(budget_.shares_, this);
  budget_.queue_.remove(this);
  std::erase_if(budget_.paths_, [this](const auto& path) {
    return path.second.recorded_at + kKnowledgeLifetime < sent_at_;
  });
}

Budget::Share::Crowd Budget::Share::crowd(Time now) const {
  const MutexLock held(budget_.mutex_);
  Crowd crowd;
  for (const Share* share : budget_.shares_) {
    ++crowd.migrations;
    if (share != this && share->sent_at_ + kSendingLately < now) continue;
    ++crowd.sending;
    if (share->path_ == path_) ++crowd.on_path;
  }
  return crowd;
}

Budget::Knowledge Budget::Share::recall(Time now) const {
  const MutexLock held(budget_.mutex_);
  const auto found = budget_.paths_.find(path_);
  const bool known =
      found != budget_.paths_.end() && now < found->second.recorded_at + kKnowledgeLifetime;
  return known ? found->second.knowledge : Knowledge{};
}

void Budget::Share::record(const Knowledge& knowledge, Time now) {
  const MutexLock held(budget_.mutex_);
  sent_at_ = now;
  budget_.paths_[path_] = {knowledge, now};
}

void Budget::Share::change_path(std::string path) {
  const MutexLock held(budget_.mutex_);
  path_ = std::move(path);
}

void Budget::Share::on_resumed(Time now) {
  const MutexLock held(budget_.mutex_);
  heard_at_ = now;
  budget_.ration_.expect_crowd(now);
}

void Budget::Share::on_sample(const LaneSample& sample, Time now) {
  const MutexLock held(budget_.mutex_);
  heard_at_ = now;
  budget_.ration_.on_sample(sample, budget_.rationed(now), now);
}

std::optional<uint64_t> Budget::Share::ration(Time now) const {
  const MutexLock held(budget_.mutex_);
  const std::optional<double> rate = budget_.ration_.rate(now);
  if (!rate) return std::nullopt;
  return static_cast<uint64_t>(*rate) / budget_.rationed(now) + 1;
}

std::optional<Time> Budget::Share::ask_to_send(const AnswerQueue::Answer& answer, Time now) {
  const MutexLock held(budget_.mutex_);
  const std::optional<double> rate = budget_.ration_.rate(now);
  if (!rate) budget_.queue_.remove(this);
  const auto again_at =
      rate ? budget_.queue_.ask(this, answer, *rate, budget_.rationed(now), now) : std::nullopt;
  if (!again_at) budget_.wake_first(this);
  return again_at;
}

void Budget::Share::on_receipt(uint64_t fetch) {
  const MutexLock held(budget_.mutex_);
  budget_.queue_.on_receipt(this, fetch);
  budget_.wake_first(this);
}

void Budget::Share::leave_queue() {
  const MutexLock held(budget_.mutex_);
  budget_.queue_.remove(this);
}

void Budget::Share::set_wake(std::function<void()> wake) {
  const MutexLock held(budget_.mutex_);
  wake_ = std::move(wake);
}

Time Budget::Share::next_beat(Duration period, Time now) const {
  const MutexLock held(budget_.mutex_);
  return now + period - (now.time_since_epoch() + budget_.wall_clock_offset_) % period;
}

}  // namespace ferry::migration
