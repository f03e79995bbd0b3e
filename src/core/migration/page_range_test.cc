#include "core/migration/page_range.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/migration/testing/draw.h"

namespace ferry::migration {
namespace {

std::string refusal_of(std::initializer_list<int64_t> numbers) {
  const Result<PageRanges> ranges = decode_ranges({numbers.begin(), numbers.end()}, 100);
  return ranges ? "none" : ranges.error();
}

RC_GTEST_PROP(PageRanges, SurviveCodingInAnyOrder, ()) {
  const uint64_t pages = testing::draw_pages();
  const PageRanges ranges = testing::draw_ranges(pages, 4);
  CodedRanges coded;
  encode_ranges(ranges, coded);
  const Result<PageRanges> decoded = decode_ranges(coded, pages);
  RC_ASSERT(decoded.has_value() == (count_pages(ranges) <= pages));
  RC_ASSERT(decoded.value_or(ranges) == ranges);
}

RC_GTEST_PROP(PageRanges, AppendingKeepsEveryPageInOrder, ()) {
  const PageRanges ranges = testing::draw_ranges(12);
  PageRanges joined;
  for (const PageRange& range : ranges) append_range(joined, range);
  RC_ASSERT(testing::pages_in(joined) == testing::pages_in(ranges));
  for (size_t i = 1; i < joined.size(); ++i) RC_ASSERT(joined[i - 1].end != joined[i].begin);
}

TEST(PageRanges, MustLieInsideTheImage) {
  EXPECT_EQ(refusal_of({99, 1, -100, 99}), "none");
  EXPECT_EQ(refusal_of({5}), "half a range");
  EXPECT_EQ(refusal_of({0, 60, -60, 60}), "more pages than the image has");
  for (const auto& [begin, size] : std::initializer_list<std::pair<int64_t, int64_t>>{
           {100, 1}, {99, 2}, {-1, 2}, {5, 0}, {5, -1}, {INT64_MIN, INT64_MIN}, {1, INT64_MAX}}) {
    EXPECT_EQ(refusal_of({begin, size}), "a range outside the image") << begin << ", " << size;
  }
}

}  // namespace
}  // namespace ferry::migration
