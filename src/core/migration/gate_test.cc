#include "core/migration/gate.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/migration/testing/draw.h"

namespace ferry::migration {
namespace {

constexpr bool kFinal = false;
constexpr bool kProvisional = true;

PageRanges written_by(const Install& install) {
  PageRanges ranges;
  for (const Install::Copy& copy : install.copies) ranges.push_back(copy.pages);
  ranges.insert(ranges.end(), install.zeros.begin(), install.zeros.end());
  return ranges;
}

class GateTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kPages = 100;

  // A new one each time, over the same control block.
  Gate open_gate() { return {PageSet(held_words, kPages), PageSet(provisional_words, kPages)}; }
  PageRanges held() const { return gate.held().pages().present({0, kPages}); }

  std::array<uint64_t, 2> held_words{};
  std::array<uint64_t, 2> provisional_words{};
  Gate gate = open_gate();
};

TEST_F(GateTest, APageIsHeldOnlyOnceItsBytesAreIn) {
  const Install install = gate.claim(kFinal, {{60, 70}}, {{0, 5}}, {});
  EXPECT_TRUE(held().empty());
  EXPECT_FALSE(gate.idle());
  EXPECT_EQ(gate.commit(install), 10);
  EXPECT_EQ(held(), (PageRanges{{0, 5}, {60, 70}}));
  EXPECT_TRUE(gate.idle());
}

TEST_F(GateTest, AnAnswerIsWrittenAroundPagesThatAreHeldOrClaimed) {
  gate.commit(gate.claim(kFinal, {{12, 14}}, {}, {}));
  const Install under_way = gate.claim(kFinal, {{16, 17}}, {}, {});
  const Install install = gate.claim(kFinal, {{50, 53}, {10, 20}}, {}, {});
  EXPECT_EQ(written_by(install), (PageRanges{{50, 53}, {10, 12}, {14, 16}, {17, 20}}));
  EXPECT_EQ(install.copies.back().payload_page, 3 + 7);
  EXPECT_EQ(install.duplicates, 3);
}

TEST_F(GateTest, LateZerosDoNotWipeAHeldPage) {
  gate.commit(gate.claim(kFinal, {{1, 2}}, {}, {}));
  EXPECT_EQ(gate.claim(kFinal, {}, {{0, 3}}, {}).zeros, (PageRanges{{0, 1}, {2, 3}}));
}

TEST_F(GateTest, AnAbandonedInstallCanBeMadeAgain) {
  gate.abandon(gate.claim(kFinal, {{0, 8}}, {}, {}));
  EXPECT_TRUE(held().empty());
  EXPECT_EQ(written_by(gate.claim(kFinal, {{0, 8}}, {}, {})), (PageRanges{{0, 8}}));
}

TEST_F(GateTest, AProvisionalCopyIsWrittenOnceAndHeldOnlyAfterTheDirtySync) {
  gate.commit(gate.claim(kProvisional, {{0, 8}}, {}, {}));
  const Install again = gate.claim(kProvisional, {{0, 8}}, {}, {});
  EXPECT_TRUE(written_by(again).empty() && held().empty());
  gate.commit(gate.claim(kFinal, {}, {}, {{4, 20}}));
  EXPECT_EQ(held(), (PageRanges{{4, 8}}));
}

TEST_F(GateTest, AProvisionalCopyThatACrashMayHaveTornIsNotPassedByADirtySync) {
  gate.commit(gate.claim(kProvisional, {{0, 8}}, {}, {}));
  gate.claim(kFinal, {{2, 3}}, {}, {});
  EXPECT_EQ(open_gate().claim(kFinal, {}, {}, {{0, 8}}).good, (PageRanges{{0, 2}, {3, 8}}));
}

TEST_F(GateTest, AProvisionalCopyThatWasBeingOverwrittenInACrashPassesNoDirtySync) {
  gate.commit(gate.claim(kProvisional, {{0, 4}}, {}, {}));
  gate.claim(kFinal, {{1, 2}}, {}, {});
  EXPECT_EQ(open_gate().claim(kFinal, {}, {}, {{0, 4}}).good, (PageRanges{{0, 1}, {2, 4}}));
}

RC_GTEST_PROP(Gate, NeverLetsAPageBeWrittenByTwoOrOnceItIsHeld, ()) {
  const uint64_t pages = testing::draw_pages();
  Gate gate{PageSet(pages), PageSet(pages)};
  testing::Flags claimed(pages);
  testing::Flags held(pages);
  std::vector<Install> open;
  const auto pages_of = [](const Install& install) {
    PageRanges ranges = written_by(install);
    ranges.insert(ranges.end(), install.good.begin(), install.good.end());
    return testing::pages_in(ranges);
  };
  for (int step = 0; step < 30; ++step) {
    if (open.empty() || testing::draw(0, 2) == 0) {
      const auto some = [&] { return testing::draw_ranges(pages, 2); };
      const bool hybrid = testing::draw(0, 2) == 0;
      open.push_back(gate.claim(hybrid, some(), some(), hybrid ? PageRanges{} : some()));
      for (const uint64_t page : pages_of(open.back())) {
        RC_ASSERT(!held[page] && !claimed[page]);
        claimed[page] = true;
      }
      continue;
    }
    const auto install = open.begin() + testing::draw(0, open.size());
    const bool commits = testing::draw(0, 4) > 0;
    commits ? void(gate.commit(*install)) : gate.abandon(*install);
    for (const uint64_t page : pages_of(*install)) {
      claimed[page] = false;
      held[page] = commits && !install->provisional;
    }
    open.erase(install);
    RC_ASSERT(gate.idle() == open.empty());
  }
  for (uint64_t page = 0; page < pages; ++page) {
    RC_ASSERT(gate.held().pages().contains(PageIndex(page)) == held[page]);
  }
}

}  // namespace
}  // namespace ferry::migration
