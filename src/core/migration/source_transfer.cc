// The source's pages: answering fetches, and holding the answers back while the host is rationed.
#include "core/migration/source.h"

namespace ferry::migration {
namespace {

constexpr size_t kMostHeld = 1024;
constexpr uint64_t kAnswerOverheadBytes = 128;
// Faults go first. But a migration that has had no answer for this long ranks its bulk as a fault,
// so that an idle guest's move is not starved.
constexpr Duration kBulkPatience = 2s;
// The first answer after a pause goes ahead of all others, since that guest has waited longest.
constexpr Duration kHeadStart = 1h;
// While rationed, a bulk lane sends one answer at a time, and must not take long over it.
constexpr uint64_t kLeastRationedPace = 1'000'000;

}  // namespace

uint64_t Source::ration(Time now) {
  const uint64_t ration = pacer_.share().ration(now).value_or(0);
  set_overloaded(ration != 0 && pacer_.share().is_overloaded(now), now);
  // A destination that is told of a ration is slow to probe. Before the handover, its padded ping
  // blocks the lane in a black hole, and we must not give up each channel before it has found that.
  if (ration != 0 && !committed()) expect_silence(now);
  return ration;
}

Result<> Source::serve(uint32_t lane, const wire::Fetch& fetch, Time now) {
  const bool provisional = fetch.kind() == wire::Fetch::PROVISIONAL;
  const bool precopy = provisional || fetch.kind() == wire::Fetch::STALE;
  if (precopy ? spec().mode() != wire::HYBRID : phase() != SourcePhase::kCommitted) {
    return fail("a fetch before the handover");
  }
  std::deque<Answer>& held = held_[lane != kUrgentLane];
  if (held.size() >= kMostHeld) return fail("too many fetches at once");
  if (provisional && !fetch.reserving()) destination_has_room_ = true;
  Answer answer{.lane = lane, .asked_at = now};
  Result<PageRanges> payload = server_.answer(fetch, answer.pages);
  if (!payload) return fail(payload.error());
  answer.payload = std::move(*payload);
  if (!std::exchange(pacing_, true)) pacer_.start(now);
  held.push_back(std::move(answer));
  send_answers(now);
  return {};
}

void Source::send_answers(Time now) {
  ask_again_at_ = Time::max();
  while (!held_[0].empty() || !held_[1].empty()) {
    std::deque<Answer>& held = held_[held_[0].empty()];
    const Answer& answer = held.front();
    Time rank = answer.asked_at;
    if (!answered_at_) {
      rank -= kHeadStart;
    } else if (answer.lane != kUrgentLane) {
      rank = std::max(rank, *answered_at_) + kBulkPatience;
    }
    const uint64_t bytes = count_pages(answer.payload) * kPageBytes + kAnswerOverheadBytes;
    if (const auto again_at =
            pacer_.share().ask_to_send({rank, answer.pages.fetch(), bytes}, now)) {
      ask_again_at_ = *again_at;
      return;
    }
    send_answer(std::move(held.front()), now);
    held.pop_front();
  }
}

void Source::send_answer(Answer answer, Time now) {
  answered_at_ = now;
  record_.data_pages_arrived =
      std::min(record_.data_pages, record_.data_pages_arrived + count_pages(answer.payload));
  const uint64_t rationed = ration(now);
  answer.pages.set_ration_bytes_per_s(rationed);
  answer.pages.set_overloaded(is_congested(now));
  Send& sent = send(answer.lane, now);
  if (answer.lane != kUrgentLane) {
    answer.pages.set_window_pages(pacer_.window_pages());
    answer.pages.set_lanes(pacer_.lanes(lanes_ - 1));
    const uint64_t rate = pacer_.lane_rate(lanes_ - 1);
    sent.pace = {rationed != 0 ? std::max(rate, kLeastRationedPace) : rate, pacer_.is_lossy(now)};
  }
  *sent.message.mutable_pages() = std::move(answer.pages);
  sent.payload = std::move(answer.payload);
}

Time Source::deadline() const {
  return std::min(Side::deadline(), has_lane(kUrgentLane) ? ask_again_at_ : Time::max());
}

}  // namespace ferry::migration
