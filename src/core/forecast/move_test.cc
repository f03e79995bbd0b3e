#include "core/forecast/move.h"

#include <gtest/gtest.h>

namespace ferry::forecast {
namespace {

constexpr Time kStart{1h};
constexpr uint64_t kPages = 10 * kGiB / kPageBytes;

struct Cut {
  Duration at;
  Duration length;
};

// Ten seconds' worth of pages, which start to flow at about 0.1 s.
Move::Account simulate(Move::Order order, std::optional<Cut> cut = {}) {
  const Figures figures{.prepare_s_per_gib = 0, .rewritten_mib_per_s = 100};
  order.pages = kPages;
  Move move(order, figures, kStart);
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
  const Move::Account account = simulate({});
  EXPECT_NEAR(account.split_s, 10, 0.05);
  EXPECT_NEAR(account.stall_s, 10 * Figures().blocked_share(api::postcopy), 0.01);
  EXPECT_TRUE(account.resume_s.empty());
}

TEST(Move, RidesOutACutThatIsShorterThanTheSilenceLimit) {
  const Move::Account account = simulate({}, Cut{5s, 1s});
  EXPECT_TRUE(account.resume_s.empty());
  EXPECT_NEAR(account.split_s, 11, 0.05);
  EXPECT_NEAR(account.stall_s - account.calm_stall_s, 1, 0.01);
}

TEST(Move, ReconcilesAfterALongerOneAndLosesNoGround) {
  const Move::Account account = simulate({}, Cut{5s, 25s});
  ASSERT_EQ(account.resume_s.size(), 1u);
  EXPECT_NEAR(account.stall_s - account.calm_stall_s, 25 + account.resume_s[0], 0.01);
  EXPECT_NEAR(account.split_s, 35 + account.resume_s[0], 0.1);
}

TEST(Move, AHybridOneIsSplitOnlyForWhatItsLastPassLeft) {
  const Move::Account account = simulate({.mode = api::hybrid});
  EXPECT_NEAR(account.bytes / kGiB, 10.52, 0.01);
  EXPECT_NEAR(account.split_s, 0.03, 0.01);
  const Move::Account after_cut = simulate({.mode = api::hybrid}, Cut{5s, 25s});
  EXPECT_NEAR(after_cut.stall_s, after_cut.calm_stall_s, 0.001);
}

TEST(Move, TheShortcutsDoNotChangeTheAnswer) {
  for (const api::Mode mode : {api::postcopy, api::hybrid}) {
    const Move::Account coarse = simulate({.mode = mode}, Cut{5s, 25s});
    const Move::Account exact = simulate({.mode = mode, .exact = true}, Cut{5s, 25s});
    EXPECT_NEAR(coarse.calm_stall_s, exact.calm_stall_s, 0.01);
    // A heal may come at any moment between two SYNs.
    EXPECT_NEAR(coarse.split_s, exact.split_s, 0.25);
    EXPECT_NEAR(coarse.stall_s, exact.stall_s, 0.25);
    EXPECT_NEAR(coarse.reconcile_bytes.at(0), exact.reconcile_bytes.at(0), 16);
  }
}

TEST(Move, EndsThoughOnlyOneSideHadGivenUpAtTheHeal) {
  for (Duration length = 1s; length < 2s; length += 10ms) {
    EXPECT_GT(simulate({}, Cut{5s, length}).split_s, 11);
  }
}

TEST(Move, EndsWhereverItIsCut) {
  for (const api::Mode mode : {api::postcopy, api::hybrid}) {
    for (const Duration around : {100ms, 10'130ms, 10'630ms}) {
      for (Duration at = around; at < around + 10ms; at += 40us) {
        EXPECT_GT(simulate({.mode = mode}, Cut{at, 4s}).split_s, 0);
      }
    }
  }
}

}  // namespace
}  // namespace ferry::forecast
