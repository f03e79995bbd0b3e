#include "core/forecast/move.h"

#include <gtest/gtest.h>

#include "base/check.h"

namespace ferry::forecast {
namespace {

constexpr Time kStart{1h};

struct Cut {
  Duration at;
  Duration length;
};

// Ten seconds' worth of pages, which start to flow at 0.1 s.
Move::Account simulate(api::Mode mode, std::optional<Cut> cut = {}, Duration whole_handover = 0s) {
  const Figures figures{.prepare_s_per_gib = 0, .rewritten_mib_per_s = 100};
  Move move(10.0 * kGiB, mode, whole_handover, figures, kStart);
  move.set_speed(kGiB, kStart);
  move.release();
  for (Time now = kStart; !move.ended();) {
    if (cut && now == kStart + cut->at) move.cut(now, std::exchange(cut, {})->length);
    now = std::min(move.advance(now), cut ? kStart + cut->at : Time::max());
    FERRY_CHECK(now < kStart + 1h || move.ended());
  }
  return move.account();
}

TEST(Move, TakesAsLongAsItsBytesNeed) {
  const Move::Account account = simulate(api::postcopy);
  EXPECT_NEAR(account.split_s, 10, 0.05);
  EXPECT_NEAR(account.stall_s, 10 * Figures().blocked_share(api::postcopy), 0.01);
  EXPECT_EQ(account.pauses, 0u);
}

TEST(Move, CopiesLocalDisksBeforeItsGuestIsSplit) {
  const Figures figures{.prepare_s_per_gib = 0};
  Move move(1.0 * kGiB, api::postcopy, 0s, figures, kStart, /*disk_bytes=*/9.0 * kGiB);
  move.set_speed(kGiB, kStart);
  move.release();
  Time now = kStart;
  for (Time next = now; !move.ended(); next = move.advance(now)) now = next;
  EXPECT_NEAR(to_seconds(now - kStart), 10.1, 0.05);
  EXPECT_NEAR(move.account().split_s, 1, 0.05);
  EXPECT_EQ(move.account().bytes, 10.0 * kGiB);
}

TEST(Move, RidesOutACutThatIsShorterThanTheSilenceLimit) {
  const Move::Account account = simulate(api::postcopy, Cut{5s, 1s});
  EXPECT_EQ(account.pauses, 0u);
  EXPECT_NEAR(account.split_s, 11, 0.05);
  EXPECT_NEAR(account.stall_s - account.calm_stall_s, 1, 0.01);
}

TEST(Move, PausesForALongerOneAndLosesNoGround) {
  const Move::Account account = simulate(api::postcopy, Cut{5s, 25s});
  EXPECT_EQ(account.pauses, 1u);
  EXPECT_NEAR(account.stall_s - account.calm_stall_s, 25.1, 0.01);
  EXPECT_NEAR(account.split_s, 35.1, 0.1);
}

TEST(Move, AHybridOneIsSplitOnlyForWhatItsLastPassLeft) {
  const Move::Account account = simulate(api::hybrid);
  EXPECT_NEAR(account.bytes / kGiB, 10.52, 0.01);
  EXPECT_NEAR(account.split_s, 0.03, 0.01);
  const Move::Account after_cut = simulate(api::hybrid, Cut{5s, 25s});
  EXPECT_NEAR(after_cut.stall_s, after_cut.calm_stall_s, 0.001);
}

TEST(Move, GoesWholeIfWhatItsLastPassLeftFitsInTheStop) {
  const Move::Account whole = simulate(api::hybrid, {}, 100ms);
  EXPECT_TRUE(whole.was_whole);
  EXPECT_EQ(whole.split_s, 0);
  EXPECT_NEAR(whole.stall_s, Figures::blackout_s(10.0 * kGiB, api::hybrid), 0.001);
  EXPECT_EQ(whole.bytes, simulate(api::hybrid).bytes);
  EXPECT_FALSE(simulate(api::hybrid, {}, 1us).was_whole);
  EXPECT_FALSE(simulate(api::postcopy, {}, 1h).was_whole);
}

TEST(Move, ACutCostsAWholeHandoverOnlyTheTimeToTryThePath) {
  const Duration ends_at = 100ms + from_seconds(simulate(api::hybrid).bytes / kGiB);
  const Move::Account account = simulate(api::hybrid, Cut{ends_at - 1us, 25s}, 100ms);
  EXPECT_NEAR(account.stall_s - account.calm_stall_s, 0.5, 0.001);
  EXPECT_EQ(account.split_s, 0);
}

TEST(Move, EndsAfterACutOfAboutTheSilenceLimit) {
  for (Duration length = 1s; length < 2s; length += 10ms) {
    EXPECT_GT(simulate(api::postcopy, Cut{5s, length}).split_s, 11);
  }
}

TEST(Move, EndsWhereverItIsCut) {
  for (const api::Mode mode : {api::postcopy, api::hybrid}) {
    for (const Duration around : {100ms, 10'130ms, 10'630ms}) {
      for (Duration at = around; at < around + 10ms; at += 40us) {
        EXPECT_GT(simulate(mode, Cut{at, 4s}).split_s, 0);
      }
    }
  }
}

}  // namespace
}  // namespace ferry::forecast
