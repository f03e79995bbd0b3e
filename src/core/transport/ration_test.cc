#include "core/transport/ration.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry::transport {
namespace {

constexpr uint32_t kMigrations = 10;  // on each host

// Hosts that would each send 10 MB/s, on one uplink that drops whatever it can't carry.
class RationTest : public ::testing::Test {
 protected:
  // Gives the share of the bytes that were lost.
  double run(Duration duration, double link_rate, double random_loss = 0) {
    constexpr Duration kStep = 10ms;
    double sent = 0;
    double lost = 0;
    for (const Time end = now + duration; now < end; now += kStep) {
      double offered = 0;
      for (const Ration& host : hosts) offered += rate(host);
      const double loss = std::max(1 - link_rate / offered, random_loss);
      for (Ration& host : hosts) {
        const double bytes = rate(host) * to_seconds(kStep);
        host.on_sample({.delivered_bytes = static_cast<uint64_t>(bytes * (1 - loss)),
                        .lost_bytes = static_cast<uint64_t>(bytes * loss),
                        .round_trip = offered > link_rate ? 5ms : 100us,
                        .least_round_trip = 100us},
                       kMigrations, now);
      }
      sent += offered;
      lost += offered * loss;
    }
    return lost / sent;
  }

  double rate(const Ration& host) const { return host.rate(now).value_or(10e6); }

  Time now{1000s};
  std::vector<Ration> hosts{30};
};

TEST_F(RationTest, ACrowdSettlesOnAThinLinkAndIsFreedWhenItRecovers) {
  constexpr double kThin = 6e6;
  for (Ration& host : hosts) host.expect_crowd(now);
  run(3s, kThin);
  EXPECT_LT(run(10s, kThin), 0.15);
  for (const Ration& host : hosts) EXPECT_GT(rate(host), kThin / 30 / 2);

  run(3s, 1e9);
  for (const Ration& host : hosts) EXPECT_FALSE(host.rate(now));
}

TEST_F(RationTest, ALinkThatSlowsWithoutAPauseIsRationedToo) {
  run(2s, 6e6);
  EXPECT_LT(run(5s, 6e6), 0.15);
}

TEST_F(RationTest, AMomentOfHeavyLossIsNotOverload) {
  run(100ms, 6e6);
  for (const Ration& host : hosts) EXPECT_FALSE(host.rate(now));
}

TEST_F(RationTest, LightLossWithNoQueueIsNotOverload) {
  run(5s, 1e9, 0.1);
  for (const Ration& host : hosts) EXPECT_FALSE(host.rate(now));
}

TEST(Ration, StrayLossesDoNotKeepItAliveOnceTheLinkIsMended) {
  Time now{1000s};
  Ration ration;
  ration.expect_crowd(now);
  const auto run = [&](Duration duration, uint64_t lost_in_each_tenth_page) {
    int pages = 0;
    for (const Time end = now + duration; now < end; now += 10ms) {
      const uint64_t lost = pages++ % 10 == 0 ? lost_in_each_tenth_page : 0;
      ration.on_sample({kPageBytes, lost, 5ms, 100us}, kMigrations, now);
    }
  };
  run(6s, 1448);
  EXPECT_TRUE(ration.is_needed(now));
  run(5s, 200);
  EXPECT_FALSE(ration.rate(now));
}

// A host that is short of CPU: a packet is sent again three times a second, and proves needless.
TEST(Ration, LossesThatAreTakenBackNeitherKeepItAliveNorLowerIt) {
  for (const bool are_taken_back : {false, true}) {
    Time now{1000s};
    Ration ration;
    ration.expect_crowd(now);
    const auto run = [&](Duration duration, uint64_t found_bytes) {
      for (int step = 0; step < duration / 50ms; ++step, now += 50ms) {
        LaneSample sample{kPageBytes, step % 6 == 0 ? 2 * 1448U : 0, 5ms, 100us};
        if (step % 6 == 3) sample.found_bytes = found_bytes;
        ration.on_sample(sample, kMigrations, now);
      }
    };
    run(6s, 0);
    const double thin = ration.rate(now).value();
    run(3s, are_taken_back ? 2 * 1448 : 0);
    EXPECT_EQ(ration.rate(now).value() > 2 * thin, are_taken_back);
    run(1500ms, are_taken_back ? 2 * 1448 : 0);
    EXPECT_EQ(ration.rate(now).has_value(), !are_taken_back);
  }
}

TEST(Ration, NoMoreIsUndoneThanIsTakenBack) {
  Time now{1000s};
  Ration ration;
  ration.expect_crowd(now);
  for (int step = 0; step < 200; ++step, now += 50ms) {
    LaneSample sample{4 * kPageBytes, step % 4 == 0 ? 2 * 1448U : 0, 5ms, 100us};
    if (step % 4 == 2) sample.found_bytes = 1448;
    ration.on_sample(sample, kMigrations, now);
  }
  EXPECT_TRUE(ration.is_needed(now));
  EXPECT_FALSE(ration.is_calm(now));
}

// One page in each round trip. Gives how long the ration then lasts.
Duration outlast(Ration& ration, Time now, Duration round_trip) {
  const Time began = now;
  while (ration.rate(now)) {
    now += round_trip + 200us;
    ration.on_sample({kPageBytes, 0, round_trip, round_trip}, 1, now);
  }
  return now - began;
}

TEST(Ration, AFarPathIsRationedForAsFewAnswersAsANearOne) {
  constexpr Time kStart{1000s};
  Ration ration;
  ration.expect_crowd(kStart);
  EXPECT_LT(outlast(ration, kStart, 150ms), 10 * 150ms);
}

TEST(Ration, OnAFarPathOnlyLossesThatFollowNoOutageLowerIt) {
  for (const Duration between : {3000ms, 600ms}) {
    Time now{1000s};
    Ration ration;
    ration.expect_crowd(now);
    for (int loss = 0; loss < 10; ++loss) {
      now += between;
      ration.on_sample({kPageBytes, 4 * kPageBytes, 160ms, 150ms}, 1, now);
      ASSERT_TRUE(ration.rate(now));
    }
    EXPECT_EQ(ration.is_needed(now), between < 1s);
    EXPECT_EQ(outlast(ration, now, 150ms) < 10 * 150ms, between > 1s);
  }
}

TEST(Ration, ACrowdsLossesLowerItOnAFarPathToo) {
  for (const uint32_t migrations : {4, 5}) {
    Time now{1000s};
    Ration ration;
    ration.expect_crowd(now);
    for (int loss = 0; loss < 10; ++loss) {
      now += 3s;
      ration.on_sample({kPageBytes, 4 * kPageBytes, 160ms, 150ms}, migrations, now);
    }
    EXPECT_EQ(ration.is_needed(now), migrations > 4);
  }
}

TEST(Ration, AHealthyLinkIsRationedOnlyForAMoment) {
  constexpr Time kStart{1000s};
  Ration ration;
  ration.expect_crowd(kStart);
  Time now = kStart;
  while (const std::optional<double> rate = ration.rate(now)) {
    EXPECT_FALSE(ration.is_needed(now));
    now += from_seconds(kPageBytes / *rate);
    ration.on_sample({.delivered_bytes = kPageBytes}, kMigrations, now);
  }
  EXPECT_LT(now - kStart, 50ms);
}

}  // namespace
}  // namespace ferry::transport
