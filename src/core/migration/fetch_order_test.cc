#include "core/migration/fetch_order.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/migration/testing/draw.h"

namespace ferry::migration {
namespace {

constexpr uint64_t kPages = 1000;

TEST(FetchOrder, PostCopyTakesTheBusiestPagesFirst) {
  FetchOrder order = FetchOrder::busy_first({{500, 502}, {3, 4}}, kPages);
  EXPECT_EQ(order.take(8, PageSet(kPages)), (PageRanges{{500, 502}, {3, 4}, {0, 3}, {4, 6}}));
}

TEST(FetchOrder, ThePrecopyTakesTheBusiestPagesLast) {
  FetchOrder order = FetchOrder::busy_last({{5, 6}, {2, 3}}, 8);
  EXPECT_EQ(order.take(8, PageSet(8)), (PageRanges{{0, 2}, {3, 5}, {6, 8}, {2, 3}, {5, 6}}));
}

TEST(FetchOrder, OnlyALostFetchIsAskedForAgain) {
  const PageSet have(kPages);
  FetchOrder order = FetchOrder::busy_first({}, kPages);
  order.take(10, have);
  order.forget(order.take(10, have));
  order.take(10, have);
  order.rewind();
  EXPECT_EQ(order.take(12, have), (PageRanges{{10, 20}, {30, 32}}));
}

TEST(FetchOrder, AScanIsReadAheadAndScatteredFaultsAreNot) {
  PageSet have(kPages);
  FetchOrder order = FetchOrder::busy_first({}, kPages);
  for (const uint64_t page : {900, 100, 700}) {
    EXPECT_EQ(order.on_fault(PageIndex(page), have), (PageRange{page, page + 1}));
  }
  EXPECT_EQ(order.take(1, have), (PageRanges{{0, 1}}));

  uint64_t next = 500;
  for (int fault = 0; fault < 3; ++fault) {
    const PageRange urgent = order.on_fault(PageIndex(next), have);
    have.insert(urgent);
    next = urgent.end;
  }
  EXPECT_EQ(order.take(4, have), (PageRanges{{next, next + 4}}));
}

RC_GTEST_PROP(FetchOrder, AsksForEachMissingPageOnceWhateverTheFaults, ()) {
  const uint64_t pages = testing::draw_pages();
  const PageRanges busy = testing::draw_ranges(pages);
  FetchOrder order = *rc::gen::arbitrary<bool>() ? FetchOrder::busy_first(busy, pages)
                                                 : FetchOrder::busy_last(busy, pages);
  PageSet have(pages);
  for (const PageRange& range : testing::draw_ranges(pages, 3)) have.insert(range);
  const std::vector<uint64_t> missing = testing::pages_in(have.absent(have.all()));

  std::vector<uint64_t> asked;
  for (size_t next_fault = 0; next_fault < missing.size(); next_fault += testing::draw(0, 2)) {
    const PageRange urgent = order.on_fault(PageIndex(missing[next_fault]), have);
    RC_ASSERT(urgent.begin == missing[next_fault] && urgent.end <= pages);
    RC_ASSERT(!urgent.empty() && have.count(urgent) == 0U);
    const uint64_t most = testing::draw(1, 65);
    const std::vector<uint64_t> taken = testing::pages_in(order.take(most, have));
    RC_ASSERT(taken.size() <= most);
    if (taken.empty()) break;
    asked.insert(asked.end(), taken.begin(), taken.end());
  }
  std::ranges::sort(asked);
  RC_ASSERT(asked == missing);
}

}  // namespace
}  // namespace ferry::migration
