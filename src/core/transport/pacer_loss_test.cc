// The pacer while it steers a whole guest's move by loss.
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>

#include "core/transport/pacer.h"

namespace ferry::transport {
namespace {

constexpr Duration kLeastRoundTrip = 200us;
constexpr uint32_t kLanes = kMaxLanes - 1;

struct Path {
  double rate;  // that the lanes' own TCP would deliver
  Duration queue{};
  double loss = 0;  // of each segment
  uint32_t segment_bytes = kUsualSegmentBytes;
  double used = 1;  // of a pace, whose timers may be late
};

struct Move {
  explicit Move(uint32_t link_mbit = 0) : budget(link_mbit) {
    pacer.set_may_queue(true);
    pacer.start(now);
  }

  // Gives the mean rate.
  double run(Duration duration, const Path& path) {
    double delivered = 0;
    for (const Time end = now + duration; now < end;) {
      now += 1ms;
      const double pace = static_cast<double>(pacer.lane_rate(kLanes)) * pacer.lanes(kLanes);
      const double bytes = std::min(path.rate, path.used * pace) / 1000;
      const bool loses =
          std::bernoulli_distribution(path.loss * bytes / path.segment_bytes)(random);
      pacer.on_sample(1,
                      {.delivered_bytes = static_cast<uint64_t>(bytes),
                       .lost_bytes = loses ? path.segment_bytes : 0,
                       .round_trip = kLeastRoundTrip + path.queue,
                       .least_round_trip = kLeastRoundTrip,
                       .segment_bytes = path.segment_bytes},
                      now);
      delivered += bytes;
    }
    return delivered / to_seconds(duration);
  }

  // Whether it sends less than is delivered, once it meets a queue.
  bool yields() {
    run(100ms, {100e6});
    run(20ms, {100e6, 5ms});
    return run(5ms, {100e6, 5ms}) < 90e6;
  }

  Time now{1000s};
  Budget budget;
  Pacer pacer{budget, "destination"};
  std::mt19937 random{1};
};

// A host that loses its cores has such round trips.
TEST(PacerByLoss, DelayAloneDoesNotSlowAMove) {
  Move move;
  for (int spell = 0; spell < 100; ++spell) {
    EXPECT_NEAR(move.run(20ms, {200e6, 1ms * (move.random() % 40)}), 200e6, 1e6);
  }
}

TEST(PacerByLoss, AMoveWithMuchInFlightHasFourLanesAndLargeFetches) {
  Move move;
  move.run(1s, {200e6, 8ms});
  EXPECT_EQ(move.pacer.lanes(kLanes), 4);
  EXPECT_GT(move.pacer.window_pages() * kPageBytes, 8 * kMiB);
}

TEST(PacerByLoss, AMoveOnAThinLinkHasOneLaneAndAsksForLittle) {
  Move move;
  move.run(3s, {1e6, 20ms});
  EXPECT_EQ(move.pacer.lanes(kLanes), 1);
  EXPECT_LT(move.pacer.window_pages() * kPageBytes, 256 * kKiB);
}

// Reno's rate is that of Mathis et al., CCR 1997.
TEST(PacerByLoss, TheLanesTogetherTakeAboutOneFlowsShare) {
  for (const uint32_t segment_bytes : {1448, 8948}) {
    for (const double loss : {2e-5, 3e-4}) {
      for (const double used : {1.0, 0.6}) {
        const double reno = segment_bytes * std::sqrt(1.5 / loss) / 5.2e-3;
        const Path path{kLanes * reno, 5ms, loss, segment_bytes, used};
        Move move;
        move.run(5s, path);
        const double share = move.run(60s, path) / reno;
        EXPECT_GT(share, 0.9) << segment_bytes << " " << loss << " " << used;
        EXPECT_LT(share, 2) << segment_bytes << " " << loss << " " << used;
      }
    }
  }
}

// Tenants were there first, so the least round trip has most of their queue in it.
TEST(PacerByLoss, LossesAtTheTopOfAQueueDoNotMakeALinkLossy) {
  Move move;
  for (int ms = 1; ms < 5000; ++ms) {
    move.now += 1ms;
    const bool is_told_late = ms % 400 == 215;  // when the queue has shrunk again
    const bool loses = ms % 40 == 39 || is_told_late;
    move.pacer.on_sample(
        1, {15'000, loses ? 1448U : 0, 4ms + 20us * (ms % 40 > 20 ? ms % 40 : 0), 4ms}, move.now);
    ASSERT_EQ(move.pacer.lane_pace(1, move.now).congestion_control, "reno") << ms;
  }
}

TEST(PacerByLoss, LossesWithNoQueueDoNotSlowAMove) {
  Move move;
  const Path lossy{100e6, 500us, 5e-3};  // the waits behind lost packets look like a short queue
  move.run(1s, lossy);
  EXPECT_GT(move.run(1s, lossy), 95e6);
  EXPECT_EQ(move.pacer.lane_pace(1, move.now).congestion_control, "bbr");
}

TEST(PacerByLoss, TakesTheWholeLinkAgainOnceOthersHaveLeft) {
  Move move;
  move.run(5s, {500e6, 5ms, 1e-3});
  move.run(200ms, {500e6});
  EXPECT_GT(move.run(100ms, {500e6}), 490e6);
}

TEST(PacerByLoss, KeepsToTheHostsLink) {
  constexpr double kLink = 25e9 / 8;
  Move move(25'000);
  move.run(100ms, {2 * kLink});
  const double rate = move.run(1s, {2 * kLink});
  EXPECT_GT(rate, 0.9 * kLink);
  EXPECT_LT(rate, kLink);
}

// A lane would send a longer backlog faster than its pace.
TEST(PacerByLoss, AsksForLittleAtASlowPace) {
  constexpr double kLink = 20e6 / 8;
  Move move(20);
  for (int ms = 0; ms < 2000; ++ms) {
    move.pacer.on_answer(2400, move.now);
    move.run(1ms, {2 * kLink});
  }
  EXPECT_LT(move.pacer.window_pages() * kPageBytes, 0.15 * kLink);
}

TEST(PacerByLoss, YieldsOnlyWhileAGuestIsSplitOnItsOwnHost) {
  Move move;
  EXPECT_FALSE(move.yields());
  move.budget.on_split_guest(move.now);
  EXPECT_TRUE(move.yields());
  move.run(1s, {100e6});
  EXPECT_FALSE(move.yields());
}

TEST(PacerByLoss, YieldsOnlyWhileAGuestIsSplitAtTheDestination) {
  Move move;
  move.pacer.set_may_queue(false);
  EXPECT_TRUE(move.yields());
  move.pacer.set_may_queue(true);
  EXPECT_FALSE(move.yields());
}

TEST(PacerByLoss, AMoveThatIsSplitGoesOnAtTheRateThatItHad) {
  Move move;
  move.run(1s, {1e9});
  move.pacer.set_may_queue(false);
  EXPECT_GT(move.run(5ms, {1e9}), 0.9e9);
}

TEST(PacerByLoss, ACappedMoveYields) {
  Move move;
  move.pacer.set_capped(true);
  EXPECT_TRUE(move.yields());
}

TEST(PacerByLoss, AMoveThatHasBeenRationedYieldsUntilItsNextChannel) {
  Move move;
  move.pacer.share().on_resumed(move.now);
  move.run(10s, {100e6});
  ASSERT_FALSE(move.pacer.share().ration(move.now));
  EXPECT_TRUE(move.yields());
  move.pacer.start(move.now);
  EXPECT_FALSE(move.yields());
}

TEST(PacerByLoss, ACrowdYieldsButMovesThatHaveNotBegunAreNoCrowd) {
  Move move;
  std::deque<Pacer> others;
  while (others.size() < 4) others.emplace_back(move.budget, "elsewhere");
  EXPECT_FALSE(move.yields());
  for (Pacer& other : others) other.start(move.now);
  EXPECT_TRUE(move.yields());
}

// Answers leave a window at a time, so their own rate would promise a stopped guest too much.
TEST(PacerByLoss, SaysWhatThePathCarries) {
  Move move;
  EXPECT_FALSE(move.pacer.carried());
  move.run(1s, {50e6});
  EXPECT_NEAR(move.pacer.carried().value_or(0), 50e6, 2e6);
}

}  // namespace
}  // namespace ferry::transport
