#include "core/fleet/roll_policy.h"

#include <gmock/gmock.h>

namespace ferry::fleet {
namespace {

using api::Canary;
using ::testing::HasSubstr;

api::JobRequest usual_roll() {
  api::JobRequest request;
  request.set_kind(api::JobRequest::rolling);
  add_default_limits(request);
  return request;
}

TEST(RollPolicy, OneCanaryIsPatchedLoadedAndSoakedBeforeWavesGrow) {
  const api::JobRequest request = usual_roll();
  Canaries canaries;
  RollCounts counts{.waiting = 6000, .has_guests_to_try = true};
  Time now{1000s};
  const auto expect = [&](Canary::State state, uint32_t hosts_to_begin) {
    EXPECT_EQ(canaries.step(request, counts, now), state);
    const Allowance allowance = allowance_for(request, state, counts);
    EXPECT_EQ(allowance.hosts_to_begin, hosts_to_begin);
    EXPECT_EQ(allowance.only_canaries_go_down, state != Canary::passed);
  };
  expect(Canary::patching, 1);
  counts.canaries = counts.under_way = 1;
  expect(Canary::patching, 0);
  counts.canaries_healthy = counts.patched = 1;
  expect(Canary::loading, 0);
  now += 1h;
  expect(Canary::loading, 0);
  counts.canaries_loaded = 1;
  expect(Canary::soaking, 0);

  now += 599s;
  counts.canaries_healthy = 0;
  expect(Canary::patching, 0);
  counts.canaries_healthy = 1;
  expect(Canary::soaking, 0);
  now += 599s;
  expect(Canary::soaking, 0);
  now += 1s;
  expect(Canary::passed, 1);
  counts.patched = 100;
  expect(Canary::passed, 199);
}

TEST(RollPolicy, ACanarySoaksEmptyIfNoGuestCanBeSentToIt) {
  const RollCounts counts{.waiting = 5, .canaries = 1, .canaries_healthy = 1};
  EXPECT_EQ(Canaries().step(usual_roll(), counts, Time()), Canary::soaking);
}

TEST(RollPolicy, EachLimitHaltsItAndSaysWhy) {
  api::JobRequest request = usual_roll();
  request.set_not_after(86400);
  EXPECT_EQ(why_halt(request, {.failed_moves = 20}, 0), "");
  EXPECT_THAT(why_halt(request, {.failed_moves = 21}, 0), HasSubstr("moves keep failing"));
  EXPECT_EQ(why_halt(request, {.lost_guests = {"a", "b", "c", "d"}}, 0),
            "guests were lost: a, b, c and 1 more");
  EXPECT_EQ(why_halt(request, {.failed_hosts = {"h: no"}}, 0), "hosts failed: h: no");
  EXPECT_EQ(why_halt(request, {}, 86400), "its window closed at 1970-01-02 00:00:00 UTC");
}

TEST(RollPolicy, AHostIsNotBlamedForOneBadGuestOrSource) {
  Strikes strikes;
  for (int i = 0; i < 9; ++i) strikes.note_failure("host", "one guest");
  strikes.note_failure("host", "another");
  EXPECT_EQ(strikes.take_verdict("host", 3), "");
  strikes.note_arrival("host");
  for (const char* cause : {"a", "b"}) strikes.note_failure("host", cause);
  EXPECT_EQ(strikes.take_verdict("host", 3), "");
  strikes.note_failure("host", "c");
  EXPECT_EQ(strikes.take_verdict("host", 3), "3 moves to it failed in a row");
  EXPECT_EQ(strikes.take_verdict("host", 3), "");
}

}  // namespace
}  // namespace ferry::fleet
