#include "core/transport/pacer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>
#include <random>

namespace ferry::transport {
namespace {

constexpr Duration kTick = 50us;

// Migrations that share one queue, each sending as its pacer and its window allow.
class PacerTest : public ::testing::Test {
 protected:
  struct Answer {
    uint64_t bytes;
    Time sent_at;
    Time acknowledged_at;
    bool lost;
  };
  // From a host of its own, which has this many other migrations that send nothing.
  struct Flow {
    explicit Flow(size_t others = 0) {
      while (others-- > 0) idle.emplace_back(budget, "elsewhere");
      pacer.start(Time{1000s});
    }

    // From the same host as another.
    explicit Flow(Budget& shared) : pacer(shared, "destination") {}

    Budget budget;
    std::deque<Pacer> idle;
    Pacer pacer{budget, "destination"};
    Time may_send_at;
    std::deque<Answer> in_flight;
    uint64_t bytes_in_flight = 0;
    LaneSample news;
    Duration quickest_ever = Duration::max();
    Duration average{};
    double delivered = 0;
  };

  // Also starts the figures afresh.
  void run(Duration duration) {
    for (Flow& flow : flows) flow.delivered = 0;
    Duration queued{};
    for (const Time end = now + duration; now < end; now += kTick) {
      for (Flow& flow : flows) advance(flow);
      queued += queue();
    }
    mean_queue = queued / (duration / kTick);
    use = 0;
    for (const Flow& flow : flows) {
      const double own = flow.delivered / to_seconds(duration) / link_rate;
      least_use = use == 0 ? own : std::min(least_use, own);
      use += own;
    }
  }

  void advance(Flow& flow) {
    for (; !flow.in_flight.empty(); flow.in_flight.pop_front()) {
      const Answer& answer = flow.in_flight.front();
      if (answer.acknowledged_at > now) break;
      flow.bytes_in_flight -= answer.bytes;
      flow.delivered += static_cast<double>(answer.bytes);
      flow.news.delivered_bytes += answer.bytes;
      flow.average += (answer.acknowledged_at - answer.sent_at - flow.average) / 8;
      flow.news.lost_bytes += answer.lost ? answer.bytes : 0;
      flow.quickest_ever = std::min(flow.quickest_ever, answer.acknowledged_at - answer.sent_at);
    }
    const uint64_t window = std::max<uint64_t>(flow.pacer.window_pages(), 8) * kPageBytes;
    const uint64_t bytes = std::clamp(window / 16, 4 * kPageBytes, 16 * kPageBytes);
    if (now < flow.may_send_at || flow.bytes_in_flight + bytes > window) return;

    flow.news.round_trip = flow.average;
    flow.news.least_round_trip = knows_the_path ? path : flow.quickest_ever;
    flow.pacer.on_sample(1, std::exchange(flow.news, {}), now);
    const auto time_at = [&](double rate) {
      return from_seconds(static_cast<double>(bytes) / rate);
    };
    const Time arrives_at = now + queue() + path + noise();
    flow.in_flight.push_back({bytes, now, arrives_at, queue() > buffer});
    flow.bytes_in_flight += bytes;
    link_free_at = std::max(link_free_at, now) + time_at(link_rate / (1 + fault_share));
    if (fault_share > 0) {
      const auto faults = static_cast<uint64_t>(static_cast<double>(bytes) * fault_share);
      flow.pacer.on_sample(kUrgentLane, {faults, 0, flow.average, path}, now);
    }
    flow.may_send_at = std::max(flow.may_send_at, now - kTick) +
                       time_at(static_cast<double>(flow.pacer.lane_rate(1)));
  }

  Duration queue() const { return std::max<Duration>(link_free_at - now, 0ns); }
  void stall(Duration duration) { link_free_at = std::max(link_free_at, now) + duration; }
  double between(double least, double most) {
    return least * std::pow(most / least, std::uniform_real_distribution<>()(random));
  }

  Time now{1000s};
  std::array<Budget, 8> hosts;
  std::deque<Flow> flows{1};
  double link_rate = 400e6;
  Duration path = 20us;
  Duration buffer = 20ms;
  double fault_share = 0;  // what the urgent lanes send, for each byte of bulk
  bool knows_the_path = true;
  std::function<Duration()> noise = [] { return 0ns; };
  std::mt19937 random{1};
  Time link_free_at;

  Duration mean_queue{};
  double use = 0;  // of the link
  double least_use = 0;
};

TEST_F(PacerTest, FillsALinkOfAnySpeedAndKeepsItsQueueShort) {
  for (const double rate : {12e6, 100e6, 1200e6}) {
    flows.clear();
    flows.emplace_back();
    link_rate = rate;
    run(500ms);
    run(2s);
    EXPECT_GT(use, 0.92) << rate;
    EXPECT_LT(mean_queue, 150us + from_seconds(8 * kPageBytes / rate)) << rate;
  }
}

TEST_F(PacerTest, ALatecomerWinsItsShare) {
  run(1s);
  flows.resize(3);
  run(3s);
  run(3s);
  EXPECT_GT(use, 0.9);
  EXPECT_GT(least_use, use / 3 / 2);
}

TEST_F(PacerTest, AWaitJustAfterItsStartDoesNotSlowItsNextTurn) {
  link_rate = 100e6;
  run(1ms);
  now += 2400ms;
  flows.front().pacer.forget_round();
  run(600ms);
  EXPECT_GT(use, 0.8);
}

TEST_F(PacerTest, ACrowdDoesNotTakeItsOwnQueueForOtherTraffic) {
  link_rate = 250e6;
  flows.clear();
  while (flows.size() < 80) flows.emplace_back(hosts.at(flows.size() % hosts.size()));
  for (Flow& flow : flows) flow.pacer.start(now);
  run(2s);
  run(3s);
  EXPECT_GT(use, 0.85);
  EXPECT_LT(mean_queue, 1500us);
}

TEST_F(PacerTest, AHostsOwnCrowdFillsItsLinkBesideTheirFaultsAndKeepsItsQueueShort) {
  Budget host(600);
  link_rate = 70.6e6;
  path = 800us;
  buffer = 50ms;
  fault_share = 0.15;
  noise = [this] { return from_seconds(between(200e-6, 1.5e-3)); };
  flows.clear();
  while (flows.size() < 25) flows.emplace_back(host);
  for (Flow& flow : flows) flow.pacer.start(now);
  run(5s);
  run(5s);
  EXPECT_GT(use * (1 + fault_share), 0.95);
  EXPECT_LT(mean_queue, 2ms);
  flows.clear();
}

TEST_F(PacerTest, FlowsShareALongJitteryPath) {
  path = 1ms;
  noise = [this] { return from_seconds(between(200e-6, 3e-3)); };
  flows.resize(4);
  run(2s);
  run(3s);
  EXPECT_GT(use, 0.85);
  EXPECT_GT(least_use, use / 4 / 2);
}

TEST_F(PacerTest, OneImpossiblyQuickRoundTripDoesNotMakeAnEmptyPathLookQueued) {
  path = 1ms;
  link_rate = 75e6;
  noise = [this] { return from_seconds(between(1e-3, 2e-3)); };
  flows.resize(4);
  run(1s);
  for (Flow& flow : flows) flow.average = 20us;
  run(2s);
  run(3s);
  EXPECT_GT(use, 0.85);
  EXPECT_LT(mean_queue, 3ms);
}

TEST_F(PacerTest, JitterOnAnEmptyLinkIsNotTakenForAQueue) {
  path = 1ms;
  link_rate = 250e6;
  // Packets stay in order, so those that leave together are delayed together.
  noise = [this, until = now, delay = Duration{}]() mutable {
    if (now >= until) delay = from_seconds(between(1.5e-3, 3.5e-3));
    if (now >= until) until = now + 4ms;
    return delay;
  };
  run(2s);
  run(3s);
  EXPECT_GT(use, 0.7);
}

// Between real machines the round trip wanders by several times its least value.
TEST_F(PacerTest, FillsAPathWhoseDelayWanders) {
  path = 700us;
  link_rate = 200e6;
  noise = [this, until = now, delay = Duration{}]() mutable {
    if (now >= until) delay = from_seconds(between(1e-3, 6e-3));
    if (now >= until) until = now + 15ms;
    return delay;
  };
  run(500ms);
  run(4s);
  EXPECT_GT(use, 0.85);
}

// It has never seen the link free, so nothing tells it how much it is missing.
TEST_F(PacerTest, AFlowThatStartsAmongBurstsFindsItsRate) {
  path = 230us;
  link_rate = 125e6;
  for (const Duration burst : {10ms, 100ms, 5000ms}) {
    flows.clear();
    flows.emplace_back();
    noise = [&, began = now] {
      const bool is_on = (now - began) % (2 * burst) < burst;
      return 300us + (is_on ? from_seconds(between(2e-3, 5e-3)) : 0ns);
    };
    run(2500ms);
    EXPECT_GT(use, 0.7) << to_seconds(burst);
  }
}

TEST_F(PacerTest, OnALongPathASlowLatecomerIsNotStarved) {
  path = 2ms;
  link_rate = 75e6;
  noise = [this] { return from_seconds(between(200e-6, 3e-3)); };
  flows.resize(3);
  run(2s);
  flows.emplace_back(10);
  run(5s);
  run(3s);
  EXPECT_GT(least_use, use / 4 / 2);
}

TEST_F(PacerTest, ABusyHostIsNotTakenForAFullLink) {
  noise = [this] { return from_seconds(between(100e-6, 400e-6)); };
  double used = 0;
  for (int hiccup = 0; hiccup < 100; ++hiccup) {
    stall(3ms);
    run(60ms);
    used += use / 100;
  }
  EXPECT_GT(used, 0.5);
}

// The kernel does not make up for the time in which its timer was late, so half the pace is sent.
TEST_F(PacerTest, AHostThatKeepsLosingItsCoresSendsAtTheLinksRateWhileItHasThem) {
  noise = [this] { return from_seconds(between(20e-6, 1e-3)); };
  double delivered = 0;
  const Time began = now;
  while (now < began + 3s) {
    run(from_seconds(between(1e-3, 5e-3)) + kTick);
    delivered += flows[0].delivered;
    now += from_seconds(between(1e-3, 5e-3));
  }
  EXPECT_GT(delivered / to_seconds(now - began), 0.35 * link_rate);
}

TEST_F(PacerTest, TheQueueIsShortAgainOnceAHostHasItsCoresBack) {
  for (int standstill = 0; standstill < 300; ++standstill) {
    run(2ms);
    now += 4ms;
  }
  run(1s);
  run(1s);
  EXPECT_GT(use, 0.9);
  EXPECT_LT(mean_queue, 300us);
}

TEST_F(PacerTest, AStallTooShortForAPauseIsNotTakenForASlowLink) {
  run(1s);
  stall(400ms);
  run(500ms);
  run(200ms);
  EXPECT_GT(use, 0.8);
}

TEST_F(PacerTest, ALinkThatStaysSlowIsBelieved) {
  run(1s);
  link_rate = 2e6;
  run(3s);
  EXPECT_LT(flows[0].pacer.lane_rate(1), 2 * link_rate);
}

TEST_F(PacerTest, DoesNotStarveBehindAQueueThatOthersKeepFull) {
  run(1s);
  noise = [this] { return 6ms + from_seconds(between(100e-6, 2e-3)); };
  run(4s);
  run(4s);
  EXPECT_GT(use, 0.5);

  noise = [] { return 0ns; };
  run(3s);
  run(1s);
  EXPECT_LT(mean_queue, 300us);
}

TEST_F(PacerTest, ALatecomerThatHasNeverSeenTheQueueEmptyBacksOffOnLoss) {
  knows_the_path = false;
  link_rate = 20e6;
  buffer = 5ms;
  for (int i = 0; i < 12; ++i) {
    run(100ms);
    flows.emplace_back();
  }
  run(2s);
  run(2s);
  EXPECT_GT(use, 0.85);
  EXPECT_LT(mean_queue, 2 * buffer);
}

// A queue just over the largest target is the worst: each drain of a slow flow seems to work.
TEST_F(PacerTest, ASlowFlowRecoversBesideBurstsWhateverTheirQueue) {
  path = 300us;
  for (Duration others = 2ms; others <= 4ms; others += 500us) {
    flows.clear();
    flows.emplace_back();
    noise = [] { return 0ns; };
    link_rate = 1.5e6;
    run(3s);
    link_rate = 125e6;
    noise = [&] {
      const bool is_on = now.time_since_epoch() % 800ms < 700ms;
      return is_on ? from_seconds(to_seconds(others) * between(0.95, 1.05)) : 0ns;
    };
    run(5s);
    run(5s);
    EXPECT_GT(use, 0.4) << to_seconds(others);
  }
}

TEST_F(PacerTest, ACrowdStartsSlowly) { EXPECT_LT(Flow(19).pacer.lane_rate(1), 1e6); }

// Most bugs found in the pacer so far were a state that it could not climb out of.
TEST_F(PacerTest, ClimbsBackWhateverHappenedBefore) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    random.seed(seed);
    flows.clear();
    flows.emplace_back(random() % 20);
    for (int mishap = 0; mishap < 8; ++mishap) {
      link_rate = between(50e3, 100e6);
      run(from_seconds(between(0.001, 1)));
      stall(from_seconds(between(0.001, 1.4)));
      run(queue() + kTick);
      if (random() % 4 == 0) flows[0].pacer.start(now);
    }
    link_rate = 25e6;
    run(10s);
    EXPECT_GT(flows[0].pacer.lane_rate(1), 12e6) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ferry::transport
