#include "core/transport/answer_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <utility>

#include "core/transport/budget.h"

namespace ferry::transport {
namespace {

constexpr Time kStart{1000s};

// One host's migrations, which ask as often as they must.
class AnswerQueueTest : public ::testing::Test {
 protected:
  struct Sender {
    std::optional<Time> rank;  // while it has an answer to send
    std::vector<Time> sent_at;
  };

  void run(Duration duration, double rate, bool receipts) {
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (Sender& sender : senders) {
        if (!sender.rank) continue;
        if (queue.ask(&sender, {*sender.rank, 0, kPageBytes}, rate, senders.size(), now)) continue;
        sender.sent_at.push_back(now);
        sender.rank = now;
        if (receipts) queue.on_receipt(&sender, 0, now);
      }
    }
  }

  size_t sent() const {
    size_t count = 0;
    for (const Sender& sender : senders) count += sender.sent_at.size();
    return count;
  }

  void SetUp() override {
    for (Sender& sender : senders) sender.rank = now;
  }

  Time now = kStart;
  AnswerQueue queue;
  std::array<Sender, 10> senders;
};

TEST_F(AnswerQueueTest, AnswersAreSpacedAtTheRateAndSharedEqually) {
  run(10s, 100 * kPageBytes, true);
  for (const Sender& sender : senders) EXPECT_NEAR(sender.sent_at.size(), 100, 2);
}

TEST_F(AnswerQueueTest, NothingIsAddedWhileAnAnswerIsOnItsWay) {
  run(300ms, 100 * kPageBytes, false);
  EXPECT_EQ(sent(), 1);
}

TEST_F(AnswerQueueTest, NobodyWaitsLongWhateverTheRateAndWithNoReceipts) {
  run(4s, 1, false);
  for (const Sender& sender : senders) EXPECT_EQ(sender.sent_at.size(), 1);
}

TEST_F(AnswerQueueTest, TheEarliestRankGoesFirst) {
  run(5ms, 100 * kPageBytes, true);
  senders.back().rank = kStart - 1s;
  run(10ms, 100 * kPageBytes, true);
  EXPECT_EQ(sent(), 2);
  EXPECT_EQ(senders.back().sent_at.size(), 1);
}

TEST_F(AnswerQueueTest, ASenderThatStopsAskingHoldsNobodyUp) {
  run(5ms, 100 * kPageBytes, true);
  senders[1].rank.reset();
  run(1s, 100 * kPageBytes, true);
  EXPECT_GT(sent(), 90);
}

// It could otherwise send one page in each round trip, for as long as stray losses renewed it.
TEST(AnswerQueue, ARationOutgrowsALongPathOnceLossesHaveCeased) {
  constexpr Duration kRoundTrip = 15ms;
  Budget budget;
  Budget::Share share(budget, "destination");
  share.on_resumed(kStart);
  std::deque<Time> sent_at;
  uint64_t receipts = 0;
  Time now = kStart;
  for (; share.ration(now); now += 100us) {
    if (!sent_at.empty() && now >= sent_at.front() + kRoundTrip) {
      sent_at.pop_front();
      share.on_sample({kPageBytes, 0, kRoundTrip, kRoundTrip}, now);
      share.on_receipt(receipts++, now);
    }
    if (!share.ask_to_send({now, receipts + sent_at.size(), kPageBytes}, now)) {
      sent_at.push_back(now);
    }
    ASSERT_TRUE(sent_at.size() <= 1 || now >= kStart + 1s);
  }
  EXPECT_LT(now - kStart, 1500ms);
}

// What it delivered would otherwise be too little for it to grow by.
TEST(AnswerQueue, ARationOutgrowsReceiptsThatTakeLong) {
  constexpr Duration kTurnaround = 200ms;
  constexpr double kRate = 100 * kPageBytes;
  for (const bool is_calm : {false, true}) {
    AnswerQueue queue;
    std::deque<Time> sent_at;
    uint64_t receipts = 0;
    for (Time now = kStart; now < kStart + 2s; now += 1ms) {
      if (!sent_at.empty() && now >= sent_at.front() + kTurnaround) {
        sent_at.pop_front();
        queue.on_receipt(&queue, receipts++, now);
      }
      const AnswerQueue::Answer answer{now, receipts + sent_at.size(), kPageBytes};
      if (!queue.ask(&queue, answer, kRate, 10, now, is_calm)) sent_at.push_back(now);
    }
    EXPECT_NEAR(sent_at.size(), is_calm ? 20 : 1, 1);
  }
}

// It could otherwise send one answer each time that its thread ran, and never grow beyond that.
TEST(AnswerQueue, ARationOutgrowsLateThreadsOnceLossesHaveCeased) {
  Budget budget;
  std::deque<Budget::Share> shares;
  while (shares.size() < 10) shares.emplace_back(budget, "destination").on_resumed(kStart);
  Budget::Share& share = shares.front();
  uint64_t sent = 0;
  uint64_t receipts = 0;
  Time now = kStart;
  for (; share.ration(now); now += 10ms) {
    if (sent > receipts) share.on_sample({(sent - receipts) * kPageBytes, 0, 100us, 100us}, now);
    while (receipts < sent) share.on_receipt(receipts++, now);
    while (share.ration(now) && !share.ask_to_send({now, sent, kPageBytes}, now)) ++sent;
  }
  EXPECT_LT(now - kStart, 1500ms);
}

TEST(AnswerQueue, OnAStarvedLinkOnlyFirstAnswersKeepTheShortCycle) {
  const Time start{1000s};
  const auto wait_behind_a_lost_answer = [&](bool can_wait) {
    AnswerQueue queue;
    const int first = 0;
    const int second = 0;
    EXPECT_FALSE(queue.ask(&first, {start, 1, kPageBytes}, kPageBytes, 10, start));
    Time now = start;
    while (const auto again =
               queue.ask(&second, {start, 1, kPageBytes, can_wait}, kPageBytes, 10, now)) {
      now = *again;
    }
    return now - start;
  };
  EXPECT_EQ(wait_behind_a_lost_answer(false), 400ms);
  EXPECT_EQ(wait_behind_a_lost_answer(true), 1200ms);
}

// How long a first answer waits on a starved link, behind one that follows a receipt.
Duration wait_behind_an_answer(bool arrives) {
  AnswerQueue queue;
  const std::array<int, 3> senders{};
  Time now = kStart;
  const auto send = [&](const int& sender, bool has_receipt) {
    while (const auto again = queue.ask(&sender, {kStart, 1, kPageBytes}, kPageBytes, 10, now)) {
      now = *again;
    }
    const Time sent_at = std::exchange(now, now + 20ms);
    if (has_receipt) queue.on_receipt(&sender, 1, now);
    return sent_at;
  };
  send(senders[0], true);
  const Time sent_at = send(senders[1], arrives);
  return send(senders[2], true) - sent_at;
}

TEST(AnswerQueue, OnAStarvedLinkReceiptsSpaceTheFirstAnswers) {
  EXPECT_EQ(wait_behind_an_answer(true), 20ms);
  EXPECT_EQ(wait_behind_an_answer(false), 800ms);
}

}  // namespace
}  // namespace ferry::transport
