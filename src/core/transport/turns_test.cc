#include "core/transport/turns.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace ferry::transport {
namespace {

constexpr uint64_t kLink = 8000;  // bytes in each tick
constexpr Duration kTick = 10ms;

// Eight pre-copies share one link. The first is nearest its end.
class Crowd : public testing::Test {
 protected:
  Crowd() {
    for (int move = 0; move < 8; ++move) places.emplace_back(turns);
  }

  // What each sent, as a share of the link. `most` is what each can send alone in one tick.
  std::vector<double> run(Duration time, const std::vector<uint64_t>& most) {
    std::vector<double> shares(most.size());
    for (const Time end = now + time; now < end; now += kTick) {
      std::vector<size_t> sending;
      for (size_t move = 0; move < most.size(); ++move) {
        if (!places[move].ask(100 + move, now) && most[move] > 0) sending.push_back(move);
      }
      for (const size_t move : sending) {
        const uint64_t bytes = std::min(most[move], kLink / sending.size());
        places[move].on_sent(bytes);
        shares[move] += static_cast<double>(bytes) / kLink / static_cast<double>(time / kTick);
      }
    }
    return shares;
  }

  Turns turns;
  std::deque<Turns::Place> places;
  Time now{3000s};
};

TEST_F(Crowd, TheMoveNearestItsEndGetsMostOfTheLinkAndNoneStarves) {
  const std::vector<double> shares = run(9s, std::vector<uint64_t>(8, kLink));
  EXPECT_GT(shares.front(), 0.8);
  EXPECT_GT(std::ranges::min(shares), 0.15 / 8);
}

TEST_F(Crowd, MovesThatCannotFillTheLinkAloneGoTogether) {
  run(3s, std::vector<uint64_t>(8, kLink / 8));
  EXPECT_GT(std::ranges::min(run(9s, std::vector<uint64_t>(8, kLink / 8))), 0.9 / 8);
}

TEST_F(Crowd, OneThatIsStuckHoldsNobodyUpForLong) { EXPECT_GT(run(9s, {0, kLink}).back(), 0.9); }

TEST_F(Crowd, OneThatYieldsSendsForAFifthOfTheTimeAndTakesNoTurn) {
  int sending = 0;
  for (int tick = 0; tick < 300; ++tick, now += kTick) sending += !places[0].yield(now);
  EXPECT_EQ(sending, 60);
  now += 1s;
  EXPECT_FALSE(places[1].ask(1000, now));
}

TEST_F(Crowd, ASplitGuestGoesBeforeEveryPrecopy) {
  now += 1s;
  places[7].go_first();
  EXPECT_TRUE(places[0].ask(0, now));
  places[7].stand_aside();
  EXPECT_FALSE(places[0].ask(0, now));
}

}  // namespace
}  // namespace ferry::transport
