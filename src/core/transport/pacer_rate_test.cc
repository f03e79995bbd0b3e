// The pacer's rate alone, against a link with no memory: a queue shows whenever the pacer is the
// faster. These reach slower links than the model in pacer_test.cc does.
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>

#include "core/transport/pacer.h"

namespace ferry::transport {
namespace {

constexpr uint64_t kFetchBytes = 4 * kPageBytes;
constexpr Duration kLeastRoundTrip = 100us;

// A host with one migration that sends, and some that don't.
struct Host {
  explicit Host(size_t others = 0) {
    while (others-- > 0) idle.emplace_back(budget, "elsewhere");
    pacer.start(now);
  }

  // Answers as fast as the pacer and the link allow.
  void run(Duration duration, double link_rate) {
    for (const Time end = now + duration; now < end;) {
      now += from_seconds(kFetchBytes / std::min(rate(), link_rate));
      answer(rate() > link_rate ? 5ms : 0ms);
    }
  }

  void answer(Duration queue, Duration least = kLeastRoundTrip, bool lost = false) {
    pacer.on_sample(1,
                    {.delivered_bytes = kFetchBytes,
                     .lost_bytes = lost ? kFetchBytes : 0,
                     .round_trip = least + queue,
                     .least_round_trip = least},
                    now);
  }

  double rate() const { return static_cast<double>(pacer.lane_rate(1)); }

  Time now{1000s};
  Budget budget;
  std::deque<Pacer> idle;
  Pacer pacer{budget, "destination"};
};

TEST(PacerRate, AStallTooShortForAPauseIsNotTakenForASlowLink) {
  Host host;
  host.run(1s, 25e6);
  host.now += 400ms;
  for (Duration queue = 50ms; queue > 1ms; queue = queue * 3 / 4) {  // TCP's average fades
    host.answer(queue);
    host.now += 650us;
  }
  host.run(200ms, 25e6);
  EXPECT_GT(host.rate(), 12e6);
}

TEST(PacerRate, ALinkThatStaysSlowIsBelieved) {
  Host host;
  host.run(1s, 25e6);
  host.run(3s, 200e3);
  EXPECT_LT(host.rate(), 400e3);
}

// A millisecond of answers. `queue` is what TCP has seen meanwhile.
void deliver(Pacer& pacer, Time& now, double rate, Duration queue) {
  now += 1ms;
  pacer.on_sample(
      1, {static_cast<uint64_t>(rate / 1000), 0, kLeastRoundTrip + queue, kLeastRoundTrip}, now);
}

// What a link of 4 Gbit/s carries, if the lanes leave the rest of their pace unused.
double use_of_the_link(double used) {
  constexpr double kLink = 4e9 / 8;
  Budget budget(4000);
  Pacer pacer(budget, "destination");
  Time now{1000s};
  pacer.start(now);
  double rate = 0;
  for (int ms = 0; ms < 900; ++ms) {
    rate = used * static_cast<double>(pacer.lane_rate(1));
    deliver(pacer, now, rate, 0ms);
  }
  return rate / kLink;
}

TEST(PacerRate, LanesThatFallShortOfTheirPaceComeNearTheHostsLinkAndKeepToIt) {
  EXPECT_GT(use_of_the_link(0.85), 0.85);
  EXPECT_LT(use_of_the_link(0.85), 0.95);
  EXPECT_LT(use_of_the_link(1), 0.95);
}

TEST(PacerRate, AFastFlowKeepsToTheHostsLink) {
  constexpr double kLink = 25e9 / 8;
  Budget budget(25'000);
  Pacer pacer(budget, "destination");
  Time now{1000s};
  pacer.start(now);
  double rate = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    rate = 0.85 * static_cast<double>(pacer.lane_rate(1));  // the lanes leave the rest unused
    deliver(pacer, now, rate, 0ms);
  }
  EXPECT_GT(rate, 0.85 * kLink);
  EXPECT_LT(rate, kLink);
}

TEST(PacerRate, AFastFlowYieldsAsSoonAsItMeetsAQueue) {
  Host host;
  for (int ms = 0; ms < 300; ++ms) deliver(host.pacer, host.now, std::min(host.rate(), 5e9), 0ms);
  EXPECT_GT(host.rate(), 5e9);
  for (int ms = 0; ms < 8; ++ms) deliver(host.pacer, host.now, 5e9, 3ms);
  EXPECT_LT(host.rate(), 5e9);
}

TEST(PacerRate, ACapIsNotTakenForAStandstill) {
  Host host;
  host.pacer.set_capped(true);
  for (int fetch = 0; fetch < 200; ++fetch) {
    host.now += 16ms;
    host.pacer.on_sample(1, {64 * kPageBytes, 0, kLeastRoundTrip, kLeastRoundTrip}, host.now);
  }
  EXPECT_LT(host.rate(), 1.6 * 64 * kPageBytes / 16e-3);
}

TEST(PacerRate, ASlowFlowWhoseAnswersComeInPairsSpeedsUpAgain) {
  Host host;
  host.run(3s, 200e3);
  for (const Time end = host.now + 20s; host.now < end;) {
    host.now += from_seconds(2 * kFetchBytes / std::min(host.rate(), 25e6));
    host.answer(0ms);
    host.answer(0ms);
  }
  EXPECT_GT(host.rate(), 12e6);
}

TEST(PacerRate, ALatecomerThatHasNeverSeenTheQueueEmptyBacksOffOnLoss) {
  Host host;
  for (const Time end = host.now + 1s; host.now < end;) {
    host.now += from_seconds(kFetchBytes / std::min(host.rate(), 1e6));
    host.answer(0ms, 5ms, host.rate() > 1e6);
  }
  EXPECT_LT(host.rate(), 2e6);
}

TEST(PacerRate, ASlowFlowGivesACrowdTimeToYieldBeforeItCompetes) {
  for (const size_t others : {0, 9}) {
    Host host(others);
    const auto meet_a_queue = [&](Duration duration) {
      for (const Time end = host.now + duration; host.now < end;) {
        host.now += from_seconds(kFetchBytes / 1.5e6);
        host.answer(5ms);
      }
    };
    const auto competes = [&] { return host.pacer.lanes(2) == 2; };
    host.run(20s, 1.5e6);
    meet_a_queue(300ms);
    EXPECT_FALSE(competes()) << others;
    meet_a_queue(2s);
    EXPECT_TRUE(competes()) << others;
  }
}

TEST(PacerRate, AFlowAtTheLowestRateClimbsBackBehindItsNeighboursQueue) {
  Host host;
  host.run(30s, 105e3);
  for (const Time end = host.now + 8s; host.now < end;) {
    host.now += from_seconds(kFetchBytes / std::min(host.rate(), 25e6));
    host.answer(1ms);
  }
  EXPECT_GT(host.rate(), 2e6);
}

// Hosts that are short of CPU acknowledge late. A slow flow has too few rounds in a second to learn
// to tolerate that.
TEST(PacerRate, AFlowAtTheLowestRateClimbsThoughEveryAcknowledgementIsLate) {
  Host host;
  host.run(30s, 105e3);
  std::mt19937 random(1);
  for (const Time end = host.now + 3s; host.now < end;) {
    host.now += from_seconds(kFetchBytes / std::min(host.rate(), 25e6));
    host.answer(3ms + 1us * (random() % 4000));
  }
  EXPECT_GT(host.rate(), 500e3);
}

// With ten moves on a host, the slack grows too slowly to outlast a beat.
TEST(PacerRate, AHostWithManySlowFlowsClimbsBehindADelayThatNeverGoes) {
  for (const Duration delay : {4ms, 50ms}) {
    Budget budget;
    std::deque<Pacer> pacers;
    while (pacers.size() < 10) pacers.emplace_back(budget, "destination");
    Time now{1000s};
    for (Pacer& pacer : pacers) pacer.start(now);
    std::vector<Time> due(pacers.size(), now);
    std::mt19937 random(1);
    for (const Time end = now + 8s; now < end; now += 100us) {
      for (size_t i = 0; i < pacers.size(); ++i) {
        if (now < due[i]) continue;
        const Duration round_trip = 8ms + delay + 1us * (random() % 3000);
        pacers[i].on_sample(1, {kFetchBytes, 0, round_trip, 8ms}, now);
        due[i] = now + from_seconds(kFetchBytes / std::min<double>(pacers[i].lane_rate(1), 12e6));
      }
    }
    for (const Pacer& pacer : pacers) EXPECT_GT(pacer.lane_rate(1), 1e6) << to_seconds(delay);
  }
}

// The mean rate of the slowest of a host's ten moves, which begin at the least rate. Their round
// trips wander as on a machine that is short of CPU, and now and then a packet is sent again.
double slowest_of_ten(Duration duration, bool losses_are_real) {
  Budget budget;
  std::deque<Pacer> pacers;
  while (pacers.size() < 40) pacers.emplace_back(budget, "destination");
  Time now{1000s};
  for (Pacer& pacer : pacers) pacer.start(now);
  std::vector<Time> due(10, now);
  std::vector<uint64_t> fetches(due.size());
  std::mt19937 random(1);
  for (const Time end = now + duration; now < end; now += 100us) {
    for (size_t i = 0; i < due.size(); ++i) {
      if (now < due[i]) continue;
      LaneSample sample{kFetchBytes, 0, 13ms + 1ms * (random() % 40), 8ms};
      if (++fetches[i] % 10 == 0) sample.lost_bytes = 1448;
      if (fetches[i] % 10 == 1 && !losses_are_real) sample.found_bytes = 1448;
      pacers[i].on_sample(1, sample, now);
      due[i] = now + from_seconds(kFetchBytes / static_cast<double>(pacers[i].lane_rate(1)));
    }
  }
  return static_cast<double>(std::ranges::min(fetches) * kFetchBytes) / to_seconds(duration);
}

TEST(PacerRate, OnlyRealLossesHoldASlowFlowBack) {
  EXPECT_GT(slowest_of_ten(5s, false), 0.7 * kAmpleRate);
  EXPECT_LT(slowest_of_ten(5s, true), 0.4 * kAmpleRate);
}

TEST(PacerRate, OneLateRoundDoesNotUndoAClimb) {
  Host host(39);
  for (int answer = 0; answer < 20; ++answer) {
    host.now += from_seconds(kFetchBytes / host.rate());
    host.answer(40ms);
  }
  ASSERT_GE(host.rate(), kAmpleRate);
  host.now += 400ms;
  for (int answer = 0; answer < 2; ++answer) host.answer(40ms);
  EXPECT_GT(host.rate(), 0.8 * kAmpleRate);
}

// A thin spell has left each lane's TCP a threshold of two or three packets.
TEST(PacerRate, TcpStartsAfreshOnceAnOverloadIsOver) {
  Host host;
  host.pacer.share().on_resumed(host.now);
  for (int answer = 0; answer < 20; ++answer) {
    host.now += 100ms;
    host.answer(5ms, kLeastRoundTrip, true);
  }
  EXPECT_EQ(host.pacer.lane_pace(1, host.now).fresh_starts, 0);
  host.run(5s, 25e6);
  EXPECT_EQ(host.pacer.lane_pace(1, host.now).fresh_starts, 1);
}

// Each fetch waits for a thread at both ends, while the kernels acknowledge at once.
TEST(PacerRate, AFlowWhoseThreadsAreLateOutgrowsTheSmallestWindow) {
  constexpr Duration kTurnaround = 250ms;
  Host host(19);
  double rate = 0;
  for (const Time end = host.now + 5s; host.now < end;) {
    const uint64_t window = std::max<uint64_t>(host.pacer.window_pages(), 8) * kPageBytes;
    rate = std::min(host.rate(), static_cast<double>(window) / to_seconds(kTurnaround));
    host.now += from_seconds(kFetchBytes / rate);
    host.pacer.on_answer(kFetchBytes, host.now);
    host.answer(0ms);
  }
  EXPECT_GT(rate, 500e3);
}

// BBR keeps such a queue, with no loss. It dips often enough to make yielding seem to work, unless
// TCP's average hides the dips.
TEST(PacerRate, DoesNotStarveBehindAQueueThatDipsButNeverEmpties) {
  for (const bool dips_show : {false, true}) {
    Host host;
    host.run(1s, 100e6);
    for (const Time end = host.now + 3s; host.now < end;) {
      host.now += from_seconds(kFetchBytes / std::min(host.rate(), 100e6));
      const Duration queue = host.now.time_since_epoch() % 12ms < 6ms ? 600us : 2ms;
      host.answer(dips_show ? queue : 1400us);
    }
    EXPECT_GT(host.rate(), 30e6) << dips_show;
  }
}

// A flow that only its pace and its window limit, on a path of this round trip. Gives the bytes a
// second of its last round trip.
double run_on_a_long_path(Host& host, Duration duration, Duration round_trip, Duration least) {
  std::deque<Time> asked_at;
  Time may_send_at = host.now;
  for (const Time end = host.now + duration; host.now < end; host.now += 100us) {
    for (; !asked_at.empty() && asked_at.front() + round_trip <= host.now; asked_at.pop_front()) {
      host.pacer.on_answer(kFetchBytes, host.now);
      host.answer(round_trip - least, least);
    }
    const uint64_t window = std::max<uint64_t>(host.pacer.window_pages(), 8) * kPageBytes;
    if (host.now < may_send_at || (asked_at.size() + 1) * kFetchBytes > window) continue;
    asked_at.push_back(host.now);
    may_send_at = host.now + from_seconds(kFetchBytes / std::min(host.rate(), 25e6));
  }
  return static_cast<double>(asked_at.size() * kFetchBytes) / to_seconds(round_trip);
}

TEST(PacerRate, AFlowThatResumesOnAFarPathSoonFillsIt) {
  Host host;
  host.pacer.share().on_resumed(host.now);
  EXPECT_GT(run_on_a_long_path(host, 3s, 150ms, 150ms), 20e6);
  EXPECT_EQ(host.pacer.lane_pace(1, host.now).congestion_control, "bbr");
}

TEST(PacerRate, AFlowThatResumesBehindADeepQueueStartsAfreshSoonAfterItsRation) {
  Host host;
  host.pacer.share().on_resumed(host.now);
  EXPECT_GT(run_on_a_long_path(host, 7500ms, 300ms, kLeastRoundTrip), 20e6);
  const Pace pace = host.pacer.lane_pace(1, host.now);
  EXPECT_EQ(pace.congestion_control, "reno");
  EXPECT_EQ(pace.fresh_starts, 1);
  host.answer(300ms, kLeastRoundTrip, true);
  EXPECT_EQ(host.pacer.lane_pace(1, host.now).congestion_control, "cubic");

  host.run(1s, 25e6);
  EXPECT_LT(host.rate(), 50e6) << "the queue has gone, so the flow is paced again";
}

// Gives how many fresh starts the flow has had.
uint32_t begin_behind_a_full_queue(Host& host) {
  for (int answer = 0; answer < 20; ++answer) {
    host.now += 100ms;
    host.answer(0ms, 700ms, answer % 4 == 3);
  }
  const Pace pace = host.pacer.lane_pace(1, host.now);
  EXPECT_TRUE(pace.uses_bbr());
  return pace.fresh_starts;
}

TEST(PacerRate, APathThatOnlySeemedFarLeavesBbrAtOnceThoughItsOldLossesAreStillReported) {
  Host host;
  const uint32_t fresh_starts = begin_behind_a_full_queue(host);
  for (int answer = 0; answer < 200; ++answer) {
    host.now += 10ms;
    host.answer(0ms, kLeastRoundTrip, true);
    ASSERT_FALSE(host.pacer.lane_pace(1, host.now).uses_bbr());
  }
  EXPECT_EQ(host.pacer.lane_pace(1, host.now).fresh_starts, fresh_starts + 1);
}

TEST(PacerRate, ALanesLeastRoundTripAloneShowsThatAPathIsNear) {
  Host host;
  const uint32_t fresh_starts = begin_behind_a_full_queue(host);
  for (const Duration least : {0ms, 150ms}) host.pacer.on_least_round_trip(least, host.now);
  EXPECT_TRUE(host.pacer.lane_pace(1, host.now).uses_bbr());
  for (const Duration least : {1ms, 1ms}) host.pacer.on_least_round_trip(least, host.now);
  EXPECT_FALSE(host.pacer.lane_pace(1, host.now).uses_bbr());
  EXPECT_EQ(host.pacer.lane_pace(1, host.now).fresh_starts, fresh_starts + 1);
}

TEST(PacerRate, AFreshStartBehindADeepQueueIsNotSpentUnderBbr) {
  Host host;
  for (int answer = 0; answer < 20; ++answer) {
    host.now += 10ms;
    host.answer(0ms, kLeastRoundTrip, answer % 10 == 9);
  }
  ASSERT_TRUE(host.pacer.lane_pace(1, host.now).uses_bbr());
  run_on_a_long_path(host, 1500ms, 100ms, kLeastRoundTrip);
  EXPECT_EQ(host.pacer.lane_pace(1, host.now).fresh_starts, 1);
  EXPECT_FALSE(host.pacer.lane_pace(1, host.now).uses_bbr());
}

TEST(PacerRate, ACrowdIsNeverLeftToTcp) {
  const auto is_left_to_tcp = [](size_t others, Duration least) {
    Host host(others);
    run_on_a_long_path(host, 3s, 150ms, least);
    return host.pacer.lane_pace(1, host.now).fresh_starts > 0;
  };
  EXPECT_TRUE(is_left_to_tcp(3, kLeastRoundTrip));
  EXPECT_FALSE(is_left_to_tcp(4, kLeastRoundTrip));
  EXPECT_TRUE(is_left_to_tcp(3, 150ms));
  EXPECT_FALSE(is_left_to_tcp(4, 150ms));
}

TEST(PacerRate, ACrowdsMoveClimbsOnAFarPath) {
  Host host(19);
  EXPECT_GT(run_on_a_long_path(host, 8s, 150ms, 150ms), 10e6);
}

TEST(PacerRate, AFlowBehindADeepQueueLeavesTheLinkRoomToDrainIt) {
  constexpr double kLink = 200e6 / 8;
  Budget budget(200);
  Pacer pacer(budget, "destination");
  Time now{1000s};
  pacer.start(now);
  for (int ms = 0; ms < 2000; ++ms) deliver(pacer, now, 0.8 * kLink, 400ms);
  ASSERT_EQ(pacer.lane_pace(1, now).fresh_starts, 1);
  EXPECT_GT(pacer.lane_rate(1), 0.8 * kLink);
  EXPECT_LT(pacer.lane_rate(1), 0.9 * kLink);
}

TEST(PacerRate, AFarPathHasALaneForWhatEachSocketHolds) {
  const auto lanes_at = [](uint64_t rate) {
    Host host;
    for (int ms = 0; ms < 3000; ++ms) {
      host.now += 1ms;
      host.pacer.on_sample(1, {rate / 1000, 0, 150ms, 150ms}, host.now);
    }
    return host.pacer.lanes(8);
  };
  EXPECT_EQ(lanes_at(5'000'000), 2);
  EXPECT_EQ(lanes_at(118'000'000), 8);
}

TEST(PacerRate, AThinLinksQueueDoesNotLeaveAFlowToTcp) {
  Host host;
  for (int answer = 0; answer < 100; ++answer) {
    host.now += 160ms;
    host.answer(120ms, kLeastRoundTrip, answer % 5 == 0);
    ASSERT_LT(host.rate(), 200e6);
  }
}

TEST(PacerRate, OnlyLossesThatWouldSlowRenoMakeALinkLossy) {
  const auto is_lossy = [](double rate, int ms_between_losses, Duration round_trip) {
    Host host;
    bool was_ever = false;
    for (int ms = 1; ms <= 3000; ++ms) {
      host.now += 1ms;
      const auto bytes = static_cast<uint64_t>(std::min(host.rate(), rate) / 1000);
      const uint64_t lost = ms % ms_between_losses == 0 ? 1448 : 0;
      host.pacer.on_sample(1, {bytes, lost, round_trip, round_trip}, host.now);
      was_ever |= host.pacer.lane_pace(1, host.now).congestion_control == "bbr";
    }
    return was_ever;
  };
  EXPECT_FALSE(is_lossy(5e9, 500, 100us));
  EXPECT_FALSE(is_lossy(500e6, 500, 100us));
  EXPECT_TRUE(is_lossy(100e6, 2, 100us));
  EXPECT_TRUE(is_lossy(100e6, 500, 20ms));
}

TEST(PacerRate, ClimbsBackWhateverHappenedBefore) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const auto between = [&](double least, double most) {
      return least * std::pow(most / least, std::uniform_real_distribution<>()(random));
    };
    Host host(random() % 20);
    for (int mishap = 0; mishap < 8; ++mishap) {
      host.run(from_seconds(between(0.001, 1)), between(50e3, 100e6));
      host.now += from_seconds(between(0.001, 1.4));
      host.answer(from_seconds(between(0.0001, 0.2)));
      if (random() % 4 == 0) host.pacer.start(host.now);
    }
    host.run(10s, 25e6);
    EXPECT_GT(host.rate(), 12e6) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ferry::transport
