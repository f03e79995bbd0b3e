#include "core/migration/handover_rule.h"

#include <gtest/gtest.h>

namespace ferry::migration {
namespace {

using Verdict = HandoverRule::Verdict;

constexpr uint64_t kData = 100'000;
constexpr double kUsual = 10'000;  // pages a second

class Rule : public ::testing::Test {
 protected:
  void send(uint64_t pages, double pages_per_s) {
    for (uint64_t sent = 0; sent < pages; sent += 100) {
      rule.on_sent(100, now);
      now += from_seconds(100 / pages_per_s);
    }
  }
  // Sends a pass at this rate, and judges it by the rest that it leaves.
  Verdict pass(uint64_t pages, uint64_t rest, double pages_per_s = kUsual) {
    send(pages, pages_per_s);
    rule.observe({.now = now, .pages_per_s = pages_per_s, .pages_within_limit = within_limit});
    const double share_left = static_cast<double>(rest) / static_cast<double>(pages);
    const HandoverRule::Outcome outcome{rest, share_left, kData, recopied};
    const Verdict verdict = rule.judge(outcome);
    rule.begin_pass(verdict, outcome);
    recopied += rest;
    return verdict;
  }
  // Time passes in the middle of a pass.
  bool is_cut_after(Duration time) {
    rule.observe({.now = now += time, .pages_per_s = kUsual});
    return rule.cuts_pass_short();
  }
  void outage(Duration length) {
    rule.on_hindered();
    rule.on_outage(now, now + length);
    now += length;
  }
  // Makes passes that gain nothing, and gives the time until the handover.
  Duration wait_with(uint64_t rest, double pages_per_s = kUsual) {
    const Time began = now;
    while (pass(rest, rest, pages_per_s) != Verdict::kHandOver) {
    }
    return now - began;
  }

  Time now{1000s};
  uint64_t recopied = 0;
  uint64_t within_limit = UINT64_MAX;
  HandoverRule rule;
};

TEST_F(Rule, AGuestThatItsLinkOutrunsIsFollowedUntilItsRestIsBrief) {
  uint64_t pages = kData;
  for (uint64_t rest = 40'000; pass(pages, rest) == Verdict::kGains; rest = rest * 9 / 10) {
    pages = rest;
  }
  EXPECT_LE(pages * 9 / 10, kUsual * to_seconds(HandoverRule::kBriefRest));
}

TEST_F(Rule, AGuestThatOutrunsASoundLinkGoesAtOnce) {
  EXPECT_EQ(pass(kData, 60'000), Verdict::kGains);
  EXPECT_EQ(pass(60'000, 59'000), Verdict::kHandOver);
}

TEST_F(Rule, ABrownoutIsWaitedOut) {
  EXPECT_EQ(pass(kData, 50'000), Verdict::kGains);
  EXPECT_EQ(pass(50'000, 50'000, kUsual / 4), Verdict::kAwaitsPath);
  EXPECT_EQ(pass(50'000, 50'000, kUsual / 4), Verdict::kAwaitsPath);
  EXPECT_EQ(pass(50'000, 20'000), Verdict::kGains);
}

TEST_F(Rule, ALinkThatStaysSlowIsAwaitedForTwentyTimesWhatTheRestTakes) {
  pass(kData, 5'000);
  const Duration waited = wait_with(5'000, kUsual / 4);
  EXPECT_GE(waited, 40s);
  EXPECT_LE(waited, 46s);
}

TEST_F(Rule, ARateThatComesAndGoesIsAwaitedOnlyOnce) {
  const auto pass_beside_bursts = [&] {
    for (int burst = 0; burst < 3; ++burst) {
      send(10'000, kUsual / 5);
      send(10'000, kUsual);
    }
    return pass(10'000, 70'000, kUsual / 5);
  };
  pass(kData, 70'000);
  EXPECT_EQ(pass_beside_bursts(), Verdict::kAwaitsPath);
  EXPECT_EQ(pass_beside_bursts(), Verdict::kHandOver);
}

TEST_F(Rule, AGuestThatWouldHaveToStayAwaitsItsPathUpToTheBound) {
  within_limit = 300;
  pass(kData, 1'000);
  EXPECT_EQ(pass(1'000, 1'000), Verdict::kHandOver);  // its path is as good as ever
  wait_with(1'000, kUsual / 4);
  EXPECT_EQ(recopied, 8 * kData + 1'000);
}

TEST_F(Rule, CongestionThatSlowsNothingIsAwaitedNoLongerThanTheSplitWouldLast) {
  pass(kData, 20'000);
  rule.on_hindered();
  EXPECT_EQ(pass(20'000, 20'000), Verdict::kAwaitsPath);
  rule.on_hindered();
  EXPECT_EQ(pass(21'000, 20'500), Verdict::kHandOver);
}

TEST_F(Rule, OnlyCongestionForHalfOfAPassEarnsAnother) {
  const auto pass_congested_for = [&](Duration time) {
    rule.observe({.now = now, .is_congested = true});
    rule.observe({.now = now + time});
    return pass(20'000, 20'000);  // in 2 s
  };
  pass(kData, 20'000);
  EXPECT_EQ(pass_congested_for(900ms), Verdict::kHandOver);
  EXPECT_EQ(pass_congested_for(1100ms), Verdict::kAwaitsPath);
}

TEST_F(Rule, AGainThatChanceExplainsIsNone) {
  EXPECT_EQ(pass(200, 170, /*pages_per_s=*/10), Verdict::kHandOver);
  EXPECT_EQ(pass(200, 160, /*pages_per_s=*/10), Verdict::kGains);
  EXPECT_EQ(pass(20'000, 17'000), Verdict::kGains);
}

TEST_F(Rule, TimeInWhichTheLinkHadNothingToSendDoesNotMakeItSlow) {
  pass(kData, 10'000);
  rule.observe({.now = now, .is_idle = true});
  rule.observe({.now = now += 3s});
  EXPECT_EQ(pass(10'000, 10'000), Verdict::kHandOver);
}

TEST_F(Rule, NoGuestIsSplitBetweenFlaps) {
  pass(kData, 8'000);
  for (int flap = 0; flap < 10; ++flap) {
    outage(4s);
    EXPECT_EQ(pass(8'000, 8'000), Verdict::kAwaitsPath);
    EXPECT_EQ(pass(8'000, 8'000), Verdict::kAwaitsPath);
  }
}

TEST_F(Rule, TheCalmThatASplitNeedsGrowsWithTheOutage) {
  pass(kData, 5'000);
  outage(100ms);
  EXPECT_LE(wait_with(5'000), 1500ms);
  outage(10s);
  const Duration waited = wait_with(5'000);
  EXPECT_GE(waited, 9s);
  EXPECT_LE(waited, 11s);
}

TEST_F(Rule, OneLongOutageIsNotExpectedAgain) {
  pass(kData, 5'000);
  outage(180s);
  EXPECT_EQ(wait_with(5'000), 6500ms);  // as after 4 s
}

TEST_F(Rule, ABriefRestNeedsNoCalm) {
  pass(kData, 500);
  outage(25s);
  EXPECT_LE(wait_with(500), 100ms);
}

TEST_F(Rule, EveryMoveEndsWithinItsBound) {
  pass(kData, 90'000);
  do {
    outage(60s);
  } while (pass(90'000, 90'000) != Verdict::kHandOver);
  EXPECT_GT(recopied, 8 * kData);
  EXPECT_LE(recopied - 90'000, 8 * kData);  // the last rest goes by post-copy
}

TEST_F(Rule, AnUrgentMoveAwaitsNoPath) {
  rule.hand_over_by(Time::max(), /*is_urgent=*/true);
  EXPECT_EQ(pass(kData, 10'000), Verdict::kGains);
  outage(4s);
  EXPECT_EQ(pass(10'000, 10'000, kUsual / 4), Verdict::kHandOver);
}

TEST_F(Rule, TheWaitEndsBeforeTheWindowCloses) {
  const Time closes_at = now + 60s;
  rule.hand_over_by(closes_at, /*is_urgent=*/false);
  pass(kData, 20'000);
  EXPECT_GE(wait_with(20'000, kUsual / 4), 24s);
  EXPECT_LE(now + 5s, closes_at);
}

TEST_F(Rule, UrgencyCutsOnlyAPassThatItWouldNotHaveBegun) {
  rule.hand_over_by(Time::max(), /*is_urgent=*/true);
  EXPECT_FALSE(is_cut_after(1s));
  EXPECT_EQ(pass(kData, 40'000), Verdict::kGains);
  EXPECT_FALSE(is_cut_after(1s));
  rule.hand_over_by(Time::max(), /*is_urgent=*/false);
  EXPECT_EQ(pass(40'000, 20'000), Verdict::kGains);
  EXPECT_FALSE(is_cut_after(1s));
  rule.hand_over_by(Time::max(), /*is_urgent=*/true);
  EXPECT_TRUE(is_cut_after(0s));
}

TEST_F(Rule, ASlowLaterPassIsCutBeforeTheWindowCloses) {
  rule.hand_over_by(now + 70s, /*is_urgent=*/false);
  EXPECT_EQ(pass(kData, 40'000), Verdict::kGains);
  EXPECT_FALSE(is_cut_after(54s));
  EXPECT_TRUE(is_cut_after(2s));
}

TEST_F(Rule, TheFirstPassIsNeverCut) {
  rule.hand_over_by(now + 1s, /*is_urgent=*/true);
  rule.on_sent(100, now);
  EXPECT_FALSE(is_cut_after(900ms));
}

TEST_F(Rule, NoPassBeginsThatWouldOutlastTheWindow) {
  rule.hand_over_by(now + 12s, /*is_urgent=*/false);
  EXPECT_EQ(pass(kData, 30'000), Verdict::kHandOver);
}

}  // namespace
}  // namespace ferry::migration
