#include "core/transport/overwork.h"

#include <gtest/gtest.h>

namespace ferry::transport {
namespace {

constexpr Time kStart{1000s};

TEST(Overwork, ACrowdedHostThatIsLateAgainAndAgainIsOverworkedUntilThatStops) {
  Overwork overwork;
  for (const Time due : {kStart, kStart + 1s, kStart + 2s}) {
    EXPECT_FALSE(overwork.holds(due));
    overwork.on_timer(due, due + 100ms, 20);
  }
  EXPECT_TRUE(overwork.holds(kStart + 7s));
  overwork.on_timer(kStart + 7s, kStart + 7s + 1ms, 20);
  EXPECT_FALSE(overwork.holds(kStart + 8s));
}

TEST(Overwork, EndlessHandshakesHoldBulkBackAtFirstAndThenForHalfOfTheTime) {
  Overwork overwork;
  int held = 0;
  for (int i = 0; i < 1200; ++i) {
    const Time now = kStart + i * 100ms;
    overwork.on_handshake(now);
    held += now < overwork.holds_bulk_until();
    EXPECT_TRUE(i > 150 || held == i + 1);
  }
  EXPECT_NEAR(held, 700, 30);
}

TEST(Overwork, OneStopOfTheProcessIsNotOverwork) {
  Overwork overwork;
  for (int i = 0; i < 20; ++i) overwork.on_timer(kStart + i * 10ms, kStart + 5s, 20);
  EXPECT_FALSE(overwork.holds(kStart + 5s));
}

TEST(Overwork, NorIsRareLatenessOrThatOfAFewMoves) {
  Overwork rare, few;
  for (int i = 0; i < 10; ++i) {
    rare.on_timer(kStart + i * 3s, kStart + i * 3s + 100ms, 20);
    few.on_timer(kStart + i * 1s, kStart + i * 1s + 100ms, 15);
    EXPECT_FALSE(rare.holds(kStart + i * 3s + 1s) || few.holds(kStart + i * 1s + 1s));
  }
}

}  // namespace
}  // namespace ferry::transport
