#include "core/transport/answer_queue.h"

#include <algorithm>

#include "core/transport/patience.h"

namespace ferry::transport {
namespace {

// What is on its way may amount to this much of the ration, or to one answer.
constexpr Duration kInFlight = 4ms;
constexpr Duration kMostEarned = 250ms;  // of the ration, besides
constexpr Duration kLongestCatchUp = 50ms;
// However low the rate, and even if no receipt comes, every sender has a turn in this time.
constexpr Duration kLongestCycle = 4s;
constexpr Duration kLongestTurn = 1s;
// That floor alone can fill a starved link, and keep other hosts' first answers off it. So later
// answers then wait for this many turns.
constexpr int kStarvedTurns = 3;
// While receipts come, a late answer is most likely being sent again, and the next would only take
// its place on the link. So it holds the others up for this many turns.
constexpr int kTurnsWhileReceiptsCome = 2;
constexpr Duration kReceiptRemembered = 2s;

}  // namespace

std::optional<Time> AnswerQueue::ask(Sender sender, const Answer& answer, double rate,
                                     uint32_t senders, Time now, bool is_calm) {
  const Duration longest_turn = std::min(kLongestTurn, kLongestCycle / senders);
  std::erase_if(waiting_, [&](const Entry& one) { return one.until < now; });
  std::erase_if(on_the_way_, [&](const Entry& one) {
    return one.until + (kStarvedTurns - 1) * longest_turn <= now;
  });
  auto place = std::ranges::find(waiting_, sender, &Entry::sender);
  if (place == waiting_.end()) place = waiting_.emplace(place);
  *place = {sender, answer, now + 4 * kAskInterval};

  const bool is_starved = is_starvation(static_cast<uint64_t>(rate) / senders);
  const bool yields = answer.can_wait && is_starved;
  uint64_t in_flight = 0;
  for (const Entry& one : on_the_way_)
    in_flight += yields || now < one.until ? one.answer.bytes : 0;
  earned_bytes_ = is_calm ? std::min(earned_bytes_, rate * to_seconds(kMostEarned)) : 0;
  const double room = rate * to_seconds(kInFlight) + earned_bytes_;
  const bool has_room = in_flight == 0 || static_cast<double>(in_flight + answer.bytes) <= room;
  if (first() != sender || !has_room) return now + kAskInterval;
  const Duration gap = from_seconds(static_cast<double>(sent_bytes_) / rate);
  const Time due = sent_at_ + std::min(gap, longest_turn * (yields ? kStarvedTurns : 1));
  // The losses that starved the ration may have been a black hole's, so receipts alone space the
  // first answers.
  const bool follows_receipt = is_starved && !answer.can_wait && receipt_at_ > sent_at_;
  if (now < due && !follows_receipt) return std::min(due, now + kAskInterval);

  waiting_.erase(place);
  const int turns = now < receipt_at_ + kReceiptRemembered ? kTurnsWhileReceiptsCome : 1;
  on_the_way_.push_back({sender, answer, now + std::min(turns * longest_turn, kLongestTurn)});
  // Once losses have ceased, a late thread may catch up. The ration grows only with what is
  // delivered, which would otherwise be one answer each time that the thread ran.
  sent_at_ = is_calm ? std::clamp(due, now - kLongestCatchUp, now) : now;
  sent_bytes_ = answer.bytes;
  return std::nullopt;
}

void AnswerQueue::on_receipt(Sender sender, uint64_t fetch, Time now) {
  const auto found = std::ranges::find_if(on_the_way_, [&](const Entry& one) {
    return one.sender == sender && one.answer.fetch == fetch;
  });
  if (found == on_the_way_.end()) return;
  receipt_at_ = now;
  earned_bytes_ += static_cast<double>(found->answer.bytes);
  on_the_way_.erase(found);
}

void AnswerQueue::remove(Sender sender) {
  for (auto* entries : {&waiting_, &on_the_way_}) {
    std::erase_if(*entries, [&](const Entry& one) { return one.sender == sender; });
  }
}

AnswerQueue::Sender AnswerQueue::first() const {
  const auto found =
      std::ranges::min_element(waiting_, {}, [](const Entry& one) { return one.answer.rank; });
  return found == waiting_.end() ? nullptr : found->sender;
}

}  // namespace ferry::transport
