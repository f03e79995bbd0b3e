#include "core/requests/name_claims.h"

#include <gtest/gtest.h>

namespace ferry::requests {
namespace {

class Claiming : public testing::Test {
 protected:
  const Time elected_at{1h};
  Time now = elected_at + 1s;
  NameClaims claims{1000, elected_at};
};

TEST_F(Claiming, AContestEndsOnlyTheClaimToItsName) {
  const auto db = claims.claim("db", now).value(), web = claims.claim("web", now).value();
  claims.handle_contest("db", now);
  EXPECT_FALSE(claims.holds("db", db));
  EXPECT_TRUE(claims.holds("web", web));
  EXPECT_FALSE(claims.holds("db", web));
}

TEST_F(Claiming, ALaterClaimDoesNotReviveOneThatHasEnded) {
  const auto first = claims.claim("db", now).value();
  claims.handle_contest("db", now);
  EXPECT_TRUE(claims.holds("db", claims.claim("db", now).value()));
  EXPECT_FALSE(claims.holds("db", first));
}

TEST_F(Claiming, ARepeatInTheSameCellLeavesTheFirstCopyItsClaim) {
  const auto first = claims.claim("db", now).value(), second = claims.claim("db", now).value();
  EXPECT_TRUE(claims.holds("db", first));
  EXPECT_TRUE(claims.holds("db", second));
}

TEST_F(Claiming, AnOldClaimIsForgottenWithoutItsSuccessor) {
  const auto abandoned = claims.claim("web", now).value();
  claims.claim("db", now);
  claims.handle_contest("db", now);
  const auto successor = claims.claim("db", now + 10s).value();
  claims.claim("other", now + NameClaims::kKept + 1s);
  EXPECT_FALSE(claims.holds("web", abandoned));
  EXPECT_TRUE(claims.holds("db", successor));
}

TEST_F(Claiming, NoClaimIsGivenJustAfterAnElectionOrASearch) {
  EXPECT_FALSE(claims.claim("db", elected_at + kLargestClockError - 1ms));
  const auto ticket = claims.claim("db", elected_at + kLargestClockError).value();
  claims.handle_search("db", now);
  EXPECT_FALSE(claims.holds("db", ticket));
  EXPECT_FALSE(claims.claim("db", now + kLargestClockError - 1ms));
  EXPECT_TRUE(claims.claim("db", now + kLargestClockError));
}

TEST_F(Claiming, AnUnclaimedCreationMustHaveBeenSentAfterTheLastContest) {
  EXPECT_TRUE(claims.admits_unclaimed(elected_at));
  claims.handle_contest("db", now);
  EXPECT_FALSE(claims.admits_unclaimed(now));
  EXPECT_TRUE(claims.admits_unclaimed(now + 1ms));
}

TEST(PausesBeforeClaims, OutlastTheWaitAfterAnElectionAndEndWithinTwoSeconds) {
  Duration all{};
  for (int failures = 1; const auto pause = pause_before_next_claim(failures); ++failures) {
    all += *pause;
  }
  EXPECT_GT(all / 2, kLargestClockError);  // a pause is from half to one and a half of its mean
  EXPECT_LT(all * 3 / 2, 2s);
}

}  // namespace
}  // namespace ferry::requests
