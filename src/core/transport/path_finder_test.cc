#include "core/transport/path_finder.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "core/transport/pinger.h"

namespace ferry::transport {
namespace {

constexpr Path kBest{};
constexpr Path kSmall{.small_segments = true};
constexpr Path kFallback{.fallback = true};
constexpr Path kFirstForwarder{.forwarder = 1};
constexpr Path kSecondForwarder{.forwarder = 2};
constexpr Path kThirdForwarder{.forwarder = 3};

// A finder on a network in which each step of a connection takes a millisecond.
class Finding : public ::testing::Test {
 protected:
  Finding() { finder.set_addresses("main", "fallback"); }

  // Until the finder chooses a path, which it then takes.
  std::optional<PathFinder::Choice> run(Duration limit) {
    for (const Time end = now + limit; now < end; now += 1ms) {
      for (auto& [id, probe] : probes_) step(id, probe);
      for (const PathFinder::Effect& effect : finder.poll(channel, now)) carry_out(effect);
      if (const auto choice = finder.choice(now)) {
        finder.take(*choice, now);
        probes_.erase(choice->probe);
        return choice;
      }
    }
    return std::nullopt;
  }

  void move_to_the_fallback() {
    carries = connects = {kFallback};
    finder.on_asked(now);
    ASSERT_EQ(run(2s).value().path, kFallback);
  }

  // Each is named by a number.
  void name_forwarders(const std::vector<std::string>& hosts) {
    wire::MigrationSpec spec;
    for (const std::string& host : hosts) {
      wire::Forwarder& forwarder = *spec.add_forwarders();
      forwarder.set_host(host);
      forwarder.set_address(host + ":7500");
    }
    finder.set_forwarders(spec.forwarders());
  }

  // The channel falls silent, and only these paths work.
  void leave_only(const std::set<Path>& paths) {
    name_forwarders({"1", "2", "3"});
    carries = connects = paths;
    finder.on_asked(now);
  }

  // The channel falls silent in an outage, and is given up. A new one then takes so long to open.
  void resume_after_an_outage(Duration handshake) {
    finder.set_addresses("main", "");
    const std::set<Path> before = std::exchange(connects, {});
    finder.on_asked(now);
    ASSERT_FALSE(run(1500ms));
    channel.has_lane = false;
    ASSERT_FALSE(run(2s));
    connects = before;
    finder.on_dial_connected(now);
    ASSERT_FALSE(run(handshake));
    finder.on_dial_done();
    channel.has_lane = true;
    finder.on_heard(kUrgentLane, now);
    finder.on_progress(now);
  }

  PathFinder finder;
  PathFinder::Channel channel{.has_lane = true, .round_trip = 100us};
  Time now{1000s};
  std::set<Path> connects{kBest, kSmall, kFallback};
  std::set<Path> carries = connects;
  std::map<Path, int> dials;

 private:
  struct Probe {
    Path path;
    int steps = 0;
    bool pinged = false;
  };

  void step(LaneId id, Probe& probe) {
    if (!connects.contains(probe.path)) return;
    if (++probe.steps == 1) finder.on_probe_connected(id, now);
    if (probe.steps == 2) finder.on_probe_up(id, now);
    if (carries.contains(probe.path) && std::exchange(probe.pinged, false)) {
      finder.on_probe_frame(id, pong_for(padded_ping(now)), now);
    }
  }

  void carry_out(const PathFinder::Effect& effect) {
    if (const auto* dial = std::get_if<DialProbe>(&effect)) {
      Path path{dial->to.address == "fallback", dial->to.small_segments};
      if (dial->to.through) path.forwarder = std::stoi(dial->to.forwarder());
      probes_[dial->probe] = {path};
      ++dials[path];
    } else if (const auto* ping = std::get_if<PathFinder::PingProbe>(&effect)) {
      probes_.at(ping->probe).pinged = true;
    } else {
      probes_.erase(std::get<CloseProbe>(effect).probe);
    }
  }

  std::map<LaneId, Probe> probes_;
};

TEST_F(Finding, AChannelThatAnswersIsNeverProbed) {
  for (int ping = 0; ping < 100; ++ping) {
    finder.on_asked(now);
    EXPECT_FALSE(run(15ms));
    finder.on_heard(kUrgentLane, now);
  }
  EXPECT_TRUE(dials.empty());
}

TEST_F(Finding, ACutIsGoneRoundByOneForwarderUntilItHasHealed) {
  leave_only({kFirstForwarder, kSecondForwarder, kThirdForwarder});
  EXPECT_EQ(run(120ms).value().path, kFirstForwarder);
  EXPECT_FALSE(run(10s));
  EXPECT_FALSE(dials.contains(kSecondForwarder));
  carries = connects = {kBest, kFirstForwarder};
  const PathFinder::Choice back = run(3s).value();
  EXPECT_EQ(back.path, kBest);
  EXPECT_TRUE(back.planned);
}

TEST_F(Finding, TheLastForwarderIsReachedInHalfASecondAndThenKept) {
  leave_only({kThirdForwarder});
  EXPECT_EQ(run(500ms).value().path, kThirdForwarder);
  carries = connects = {kFirstForwarder, kThirdForwarder};
  EXPECT_FALSE(run(60s));
}

TEST_F(Finding, AForwarderThatHangsGivesWayToAnotherEvenUnderARation) {
  leave_only({kFirstForwarder});
  ASSERT_TRUE(run(120ms));
  channel.congested = true;
  leave_only({kSecondForwarder});
  connects.insert(kFirstForwarder);
  EXPECT_EQ(run(300ms).value().path, kSecondForwarder);
}

TEST_F(Finding, NoForwarderIsTroubledForAGuestThatIsNotAtStake) {
  channel.guest_at_stake = false;
  leave_only({kFirstForwarder});
  EXPECT_FALSE(run(60s));
  EXPECT_FALSE(dials.contains(kFirstForwarder));
}

TEST_F(Finding, ASlowLinkSoonStopsTroublingForwarders) {
  for (int ping = 0; ping < 50; ++ping) {
    leave_only({});
    connects = {kFirstForwarder};
    finder.on_progress(now);
    EXPECT_FALSE(run(1200ms));
    finder.on_heard(kUrgentLane, now);
    EXPECT_FALSE(run(10ms));
  }
  EXPECT_EQ(dials[kFirstForwarder], 2);
}

TEST_F(Finding, AnOutageThatForwardersShareSeldomTroublesThemButTheNextCutDoesAtOnce) {
  leave_only({});
  EXPECT_FALSE(run(20s));
  EXPECT_EQ(dials[kFirstForwarder], 4);
  finder.on_heard(kUrgentLane, now);
  leave_only({kFirstForwarder});
  EXPECT_EQ(run(1100ms).value().path, kFirstForwarder);
}

TEST_F(Finding, AsAnOutageEndsASlowDirectHandshakeIsNotOvertakenByAForwarder) {
  leave_only({});
  channel.has_lane = false;
  EXPECT_FALSE(run(1s));
  carries = connects = {kFirstForwarder};
  finder.on_dial_connected(now);
  EXPECT_FALSE(run(450ms));
  EXPECT_EQ(run(100ms).value().path, kFirstForwarder);
}

TEST_F(Finding, NewForwardersReplaceAllButThePresentOne) {
  leave_only({kSecondForwarder});
  ASSERT_TRUE(run(300ms));
  name_forwarders({"4", "5", "6"});
  EXPECT_EQ(finder.endpoint(kFirstForwarder).forwarder(), "4");
  EXPECT_EQ(finder.endpoint(kSecondForwarder).forwarder(), "2");
  EXPECT_EQ(finder.endpoint(kThirdForwarder).forwarder(), "5");
  name_forwarders({"2", "7"});
  EXPECT_EQ(finder.endpoint(kFirstForwarder).forwarder(), "7");
  EXPECT_EQ(finder.endpoint(kSecondForwarder).forwarder(), "2");
  EXPECT_EQ(finder.endpoint(kThirdForwarder).forwarder(), "");
  wire::Orders::Route without_address;
  without_address.add_forwarders()->set_host("2");
  finder.set_forwarders(without_address.forwarders());
  EXPECT_EQ(finder.endpoint(kSecondForwarder).through.value().address(), "2:7500");
}

TEST_F(Finding, AHungStreamGivesWayToANewPortOnTheSameNetwork) {
  finder.on_asked(now);
  const auto choice = run(40ms);
  ASSERT_TRUE(choice);
  EXPECT_EQ(choice->path, kBest);
  EXPECT_FALSE(choice->planned);
  EXPECT_EQ(dials.size(), 1);
}

TEST_F(Finding, AChannelThatAnswersJustAfterTheProbeIsKept) {
  finder.on_asked(now);
  EXPECT_FALSE(run(25ms));
  finder.on_heard(kUrgentLane, now);
  EXPECT_FALSE(run(10s));
  EXPECT_EQ(dials[kBest], 1);
}

TEST_F(Finding, ASlowPathThatCarriesPagesIsProbedTwiceAndNoMore) {
  finder.set_addresses("main", "");
  carries = {};
  for (Duration wait = 30ms; wait < 10s; wait += wait / 8) {
    finder.on_asked(now);
    EXPECT_FALSE(run(std::min<Duration>(wait, 450ms)));
    finder.on_heard(kUrgentLane, now);
    finder.on_progress(now);
    EXPECT_FALSE(run(2s));
  }
  EXPECT_LE(dials[kBest], 2);
}

TEST_F(Finding, OutagesAreNotTakenForASlowPath) {
  for (int outage = 0; outage < 3; ++outage) resume_after_an_outage(5ms);
  finder.on_asked(now);
  EXPECT_TRUE(run(40ms));
}

TEST_F(Finding, ARationDoesNotDelayTheProbeOfAChannelThatHasBeenPrompt) {
  resume_after_an_outage(5ms);
  channel.congested = true;
  finder.on_asked(now);
  EXPECT_TRUE(run(40ms));
}

TEST_F(Finding, ARationedChannelThatOpenedSlowlyIsSparedProbes) {
  resume_after_an_outage(100ms);
  channel.congested = true;
  dials.clear();
  finder.on_asked(now);
  EXPECT_FALSE(run(2900ms));
  EXPECT_TRUE(dials.empty());
  EXPECT_TRUE(run(200ms));
}

TEST_F(Finding, ARationedChannelThatHasAnsweredLateIsSparedProbes) {
  resume_after_an_outage(5ms);
  channel.congested = true;
  finder.on_asked(now);
  now += 100ms;
  finder.on_heard(kUrgentLane, now);
  finder.on_progress(now);
  dials.clear();
  finder.on_asked(now);
  EXPECT_FALSE(run(2900ms));
  EXPECT_TRUE(dials.empty());
}

TEST_F(Finding, ARationedChannelIsSlowToBlameThePacketsSizeHoweverPromptItWas) {
  resume_after_an_outage(5ms);
  channel.congested = true;
  carries = {kSmall};
  finder.on_asked(now);
  EXPECT_FALSE(run(2900ms));
  EXPECT_EQ(run(1s).value().path, kSmall);
}

TEST_F(Finding, ForwardersThatPassOnlyATrickleAreRelievedInTurnAndEverMoreRarely) {
  leave_only({kFirstForwarder, kSecondForwarder, kThirdForwarder});
  ASSERT_EQ(run(1s).value().path, kFirstForwarder);
  channel.pages_missing = 1'000'000;
  Duration stay = 5s;
  for (const Path next : {kSecondForwarder, kThirdForwarder, kFirstForwarder}) {
    EXPECT_FALSE(run(stay / 2));
    channel.pages_missing -= 100;
    EXPECT_FALSE(run(stay / 2));
    const PathFinder::Choice relief = run(100ms).value();
    EXPECT_EQ(relief.path, next);
    EXPECT_TRUE(relief.planned);
    stay *= 2;
  }
  for (int second = 0; second < 100; ++second) {
    channel.pages_missing -= 2 * kMiB / kPageBytes;
    EXPECT_FALSE(run(1s));
  }
}

TEST_F(Finding, AStarvedLinkIsSlowToRelieveItsForwarder) {
  leave_only({kFirstForwarder, kSecondForwarder});
  ASSERT_EQ(run(1s).value().path, kFirstForwarder);
  channel.pages_missing = 1'000'000;
  channel.is_starved = true;
  EXPECT_FALSE(run(35s));
  EXPECT_EQ(run(100ms).value().path, kSecondForwarder);
}

TEST_F(Finding, ATrickleIsKeptIfNoOtherForwarderAnswersAndNeverLeadsToTheFirst) {
  name_forwarders({"1", "2", "3"});
  channel.pages_missing = 1'000'000;
  EXPECT_FALSE(run(20s));
  EXPECT_TRUE(dials.empty());
  leave_only({kSecondForwarder});
  ASSERT_EQ(run(5s).value().path, kSecondForwarder);
  EXPECT_FALSE(run(60s));
}

TEST_F(Finding, ACutIsNeverBlamedOnThePacketsSize) {
  finder.set_addresses("main", "");
  connects = {};
  finder.on_asked(now);
  EXPECT_FALSE(run(60s));
  EXPECT_EQ(dials, (std::map<Path, int>{{kBest, 1}}));
}

TEST_F(Finding, SmallSegmentsAreUsedUntilFullOnesPassAgain) {
  finder.set_addresses("main", "");
  carries = {kSmall};
  finder.on_asked(now);
  EXPECT_EQ(run(1s).value().path, kSmall);
  EXPECT_FALSE(run(60s));
  carries = connects;
  const auto back = run(10s);
  ASSERT_TRUE(back);
  EXPECT_EQ(back->path, kBest);
  EXPECT_TRUE(back->planned);
}

// The leader aborts a move that has been barred for 3 s, which is about as long as steadiness
// takes.
TEST_F(Finding, ABarredMoveGoesBackAsSoonAsAFullSizedProbeIsProved) {
  finder.set_addresses("main", "");
  carries = {kSmall};
  finder.on_asked(now);
  EXPECT_EQ(run(1s).value().path, kSmall);
  channel.is_barred = true;
  EXPECT_FALSE(run(500ms));
  carries = connects;
  EXPECT_EQ(run(10ms).value().path, kBest);
}

// Every resume brings a ration, so a network that flaps often fails under one.
TEST_F(Finding, CongestionDoesNotDelayAMoveToTheOtherNetwork) {
  channel.congested = true;
  for (const Path other : {kFallback, kBest}) {
    Pinger pinger;
    pinger.set_congested(true);
    carries = connects = {other};
    const Time cut_at = now;
    while (!pinger.poll(Pinger::Awaited::kFault, false, now)) ASSERT_FALSE(run(1ms));
    finder.on_asked(now);
    EXPECT_EQ(run(2s).value().path, other);
    EXPECT_LT(now - cut_at, 500ms);
  }
}

TEST_F(Finding, AnOverworkedHostProbesAHungStreamInTimeForItsSlowHandshakes) {
  channel.congested = channel.is_overworked = channel.is_only_overworked = true;
  carries = connects = {kBest};
  finder.on_progress(now);
  finder.on_asked(now);
  EXPECT_FALSE(run(1400ms));
  EXPECT_TRUE(run(600ms));
}

TEST_F(Finding, AnOverworkedHostKeepsASlowProbeAndIsSlowToBlameThePacketsSize) {
  finder.set_addresses("main", "");
  channel.congested = channel.is_overworked = channel.is_only_overworked = true;
  carries = {kSmall};
  finder.on_asked(now);
  EXPECT_FALSE(run(4500ms));
  EXPECT_EQ(dials[kBest], 1);
  EXPECT_EQ(run(1s).value_or(PathFinder::Choice{}).path, kSmall);
}

TEST_F(Finding, AnOverworkedHostsProbeStandsInForAChannelThatIsGivenUp) {
  finder.set_addresses("main", "");
  channel.congested = channel.is_overworked = true;
  carries = connects = {};
  finder.on_asked(now);
  ASSERT_FALSE(run(6s));
  channel.has_lane = false;
  channel.is_down = true;
  ASSERT_FALSE(run(1s));
  EXPECT_TRUE(finder.has_stand_in());
  connects = {kBest};
  EXPECT_TRUE(run(5ms));
  EXPECT_EQ(dials[kBest], 1);
}

TEST_F(Finding, AChannelDialsForItselfOnceItsStandInHasStalled) {
  finder.set_addresses("main", "");
  channel.congested = channel.is_overworked = true;
  carries = {};
  finder.on_asked(now);
  ASSERT_FALSE(run(6s));
  channel.has_lane = false;
  channel.is_down = true;
  ASSERT_FALSE(run(1100ms));
  EXPECT_FALSE(finder.has_stand_in());
}

TEST_F(Finding, AnOverworkedHostTakesAProbeAsSoonAsItIsProved) {
  finder.set_addresses("main", "");
  channel.congested = channel.is_overworked = channel.is_only_overworked = true;
  carries = {};
  finder.on_asked(now);
  ASSERT_FALSE(run(2s));
  carries = {kBest};
  EXPECT_TRUE(run(5ms));
}

TEST_F(Finding, AWelcomeIsGivenTimeAfterASlowHandshake) {
  finder.set_addresses("main", "");
  finder.on_dial_connected(now);
  now += 100ms;
  finder.on_dial_done();
  finder.on_asked(now);
  EXPECT_FALSE(run(900ms));
  EXPECT_EQ(dials[kBest], 0);
  EXPECT_TRUE(run(200ms));
}

// A channel is given up after 6 s of silence, and the next one would begin this wait again.
TEST_F(Finding, ASilentSplitGuestOnAStarvedLinkFindsSmallSegmentsBeforeItsChannelIsGivenUp) {
  resume_after_an_outage(100ms);
  channel.congested = channel.is_starved = true;
  carries = {kSmall};
  finder.on_asked(now);
  EXPECT_FALSE(run(3s));
  EXPECT_EQ(run(1s).value_or(PathFinder::Choice{}).path, kSmall);
}

TEST_F(Finding, ASplitGuestThatHasLongWaitedForItsTurnSoonDoubtsASilentChannel) {
  resume_after_an_outage(100ms);
  channel.congested = channel.is_starved = true;
  channel.pages_missing = 100;
  carries = {kSmall};
  EXPECT_FALSE(run(3s));
  finder.on_asked(now);
  EXPECT_FALSE(run(1500ms));
  EXPECT_EQ(run(1s).value_or(PathFinder::Choice{}).path, kSmall);
}

TEST_F(Finding, ASplitGuestTakesASlowlyProvedProbeBeforeItsChannelIsGivenUp) {
  resume_after_an_outage(100ms);
  channel.congested = channel.is_starved = true;
  channel.pages_missing = 100;
  carries = {kSmall};
  dials.clear();
  finder.on_asked(now);
  const Time given_up_at = now + 6s;
  while (dials[kSmall] == 0 && now < given_up_at) ASSERT_FALSE(run(1ms));
  ASSERT_FALSE(run(1ms));
  now += 800ms;  // its handshake waits behind those of the other moves
  EXPECT_EQ(run(given_up_at - now).value_or(PathFinder::Choice{}).path, kSmall);
}

TEST_F(Finding, ASplitGuestWhoseChannelIsGivenUpTakesTheSmallSegmentsThatItHasProved) {
  resume_after_an_outage(100ms);
  channel.congested = channel.is_starved = true;
  channel.pages_missing = 100;
  carries = {};
  dials.clear();
  finder.on_asked(now);
  ASSERT_FALSE(run(5900ms));
  carries = {kSmall};
  ASSERT_FALSE(run(100ms));
  channel.has_lane = false;
  channel.is_down = true;
  EXPECT_EQ(run(1ms).value_or(PathFinder::Choice{}).path, kSmall);
  EXPECT_EQ(dials[kSmall], 1);
}

TEST_F(Finding, AStarvedLinkIsSparedTheProbesOfMovesThatCanWait) {
  resume_after_an_outage(100ms);
  channel.congested = channel.is_starved = true;
  dials.clear();
  for (int pong = 0; pong < 2; ++pong) {
    finder.on_asked(now);
    EXPECT_FALSE(run(2500ms));
    finder.on_heard(kUrgentLane, now);
  }
  finder.on_progress(now);
  channel.guest_at_stake = false;
  finder.on_asked(now);
  EXPECT_FALSE(run(5s));
  EXPECT_TRUE(dials.empty());
}

TEST(Pinging, AFaultThatWaitsForItsTurnOnAStarvedLinkAsksForOnePaddedPong) {
  for (const bool starved : {false, true}) {
    Pinger pinger;
    pinger.set_congested(true);
    pinger.set_starved(starved);
    const Time start{1000s};
    int padded = 0;
    for (Time now = start; now < start + 12s; now += 1ms) {
      const auto ping = pinger.poll(Pinger::Awaited::kFault, false, now);
      if (!ping || ping->answer_padding() == 0) continue;
      ++padded;
      EXPECT_GE(now - start, 3s);
      EXPECT_LT(now - start, 5s);
    }
    EXPECT_EQ(padded, starved ? 1 : 0);
  }
}

TEST(Pinging, ThatPaddedPongDoesNotWaitForTheNextOrdinaryPing) {
  Pinger pinger;
  pinger.set_congested(true);
  pinger.set_starved(true);
  const Time start{1000s};
  std::vector<Duration> padded;
  for (Time now = start; now < start + 12s; now = pinger.deadline()) {
    const auto ping = pinger.poll(Pinger::Awaited::kFault, false, now);
    if (ping && ping->answer_padding() > 0) padded.push_back(now - start);
  }
  EXPECT_EQ(padded, std::vector<Duration>{3s});
}

TEST_F(Finding, TheMainNetworkIsNotLeftWhileItDeliversBulk) {
  carries = connects = {kFallback};
  finder.on_asked(now);
  for (int answer = 0; answer < 30; ++answer) {
    EXPECT_FALSE(run(50ms));
    finder.on_heard(1, now);
  }
  EXPECT_EQ(dials[kFallback], 0);
}

// On a full link the urgent lane may lose the same packet several times.
TEST_F(Finding, AnUrgentLaneIsGivenLongerWhileBulkArrives) {
  const auto run_beside_bulk = [&](Duration limit) {
    for (const Time end = now + limit; now < end; finder.on_heard(1, now)) {
      if (run(5ms)) return true;
    }
    return false;
  };
  finder.on_asked(now);
  EXPECT_FALSE(run_beside_bulk(300ms));
  EXPECT_TRUE(run_beside_bulk(200ms));
}

TEST_F(Finding, AMoveThatHasNotBegunIsInNoHurryToLeaveTheMainNetwork) {
  channel.guest_at_stake = false;
  carries = connects = {kFallback};
  finder.on_asked(now);
  EXPECT_FALSE(run(1900ms));
  EXPECT_EQ(run(200ms).value().path, kFallback);
}

TEST_F(Finding, TheMainNetworkIsTakenBackOnlyOnceItIsSteady) {
  move_to_the_fallback();
  for (int flap = 0; flap < 10; ++flap) {
    carries = connects = {kBest, kFallback};
    EXPECT_FALSE(run(1s));
    carries = connects = {kFallback};
    EXPECT_FALSE(run(1s));
  }
  carries = connects = {kBest, kFallback};
  EXPECT_EQ(run(10s).value().path, kBest);
}

TEST_F(Finding, EachReturnMakesTheNextOneLater) {
  Duration last{};
  for (int round = 0; round < 4; ++round) {
    move_to_the_fallback();
    carries = connects = {kBest, kFallback};
    const Time healed = now;
    EXPECT_EQ(run(60s).value().path, kBest);
    EXPECT_GT(now - healed, last * 3 / 2);
    last = now - healed;
  }
}

TEST_F(Finding, AMoveThatCannotGoOnWhereItIsReturnsAsSoonEachTime) {
  channel.is_barred = true;
  for (int round = 0; round < 6; ++round) {
    move_to_the_fallback();
    carries = connects = {kBest, kFallback};
    ASSERT_TRUE(run(3s)) << round;
  }
}

TEST_F(Finding, AnUnsteadyMainNetworkIsBetterThanADeadFallback) {
  move_to_the_fallback();
  carries = connects = {kBest};
  EXPECT_FALSE(run(500ms));
  finder.on_asked(now);
  EXPECT_EQ(run(40ms).value().path, kBest);
}

TEST_F(Finding, AnOldPongDoesNotWinAgainstANewSilence) {
  move_to_the_fallback();
  carries = connects = {kBest, kFallback};
  EXPECT_FALSE(run(500ms));
  carries = connects = {};
  finder.on_asked(now);
  EXPECT_FALSE(run(10s));
}

}  // namespace
}  // namespace ferry::transport
