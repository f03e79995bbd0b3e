#include "migration/pacer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace ferry::migration {
namespace {

constexpr uint64_t kFetchPages = 4;
constexpr Duration kLeastRoundTrip = 100us;

class PacerTest : public ::testing::Test {
 protected:
  // Answers as fast as the pacer and the link allow. A queue shows while the pacer is the faster.
  void run(Duration duration, double link_rate) {
    for (const Time end = now + duration; now < end;) {
      now += from_seconds(kFetchPages * kPageBytes / std::min(rate(), link_rate));
      answer(rate() > link_rate ? 5ms : 0ms);
    }
  }

  void answer(Duration queue) {
    pacer.on_answer(kFetchPages, {kLeastRoundTrip + queue, kLeastRoundTrip}, now);
  }

  double rate() const { return static_cast<double>(pacer.lane_rate(1)); }

  Pacer pacer;
  Time now{1000s};
};

TEST_F(PacerTest, AStallTooShortForAPauseIsNotTakenForASlowLink) {
  run(1s, 25e6);
  now += 400ms;
  for (Duration queue = 50ms; queue > 1ms; queue = queue * 3 / 4) {  // TCP's average fades
    answer(queue);
    now += 650us;
  }
  run(200ms, 25e6);
  EXPECT_GT(rate(), 12e6);
}

TEST_F(PacerTest, ALinkThatStaysSlowIsBelieved) {
  run(1s, 25e6);
  run(3s, 200e3);
  EXPECT_LT(rate(), 400e3);
}

TEST_F(PacerTest, ASlowFlowWhoseAnswersComeInPairsSpeedsUpAgain) {
  run(3s, 200e3);
  for (const Time end = now + 20s; now < end;) {
    now += from_seconds(2 * kFetchPages * kPageBytes / std::min(rate(), 25e6));
    answer(0ms);
    answer(0ms);
  }
  EXPECT_GT(rate(), 12e6);
}

TEST_F(PacerTest, ALatecomerThatHasNeverSeenTheQueueEmptyBacksOffOnLoss) {
  for (const Time end = now + 1s; now < end;) {
    now += from_seconds(kFetchPages * kPageBytes / std::min(rate(), 1e6));
    pacer.on_answer(kFetchPages, {5ms, 5ms, rate() > 1e6}, now);
  }
  EXPECT_LT(rate(), 2e6);
}

TEST_F(PacerTest, ACrowdStartsSlowly) {
  pacer.expect_company(19);
  EXPECT_LT(rate(), 1e6);
}

// Every bug found in the pacer so far was a state that it could not climb out of.
TEST_F(PacerTest, ClimbsBackWhateverHappenedBefore) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const auto between = [&](double least, double most) {
      return least * std::pow(most / least, std::uniform_real_distribution<>()(random));
    };
    pacer = Pacer();
    pacer.expect_company(random() % 20);
    for (int mishap = 0; mishap < 8; ++mishap) {
      run(from_seconds(between(0.001, 1)), between(50e3, 100e6));
      now += from_seconds(between(0.001, 1.4));
      answer(from_seconds(between(0.0001, 0.2)));
      if (random() % 4 == 0) pacer.restart();
    }
    run(10s, 25e6);
    EXPECT_GT(rate(), 12e6) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ferry::migration
