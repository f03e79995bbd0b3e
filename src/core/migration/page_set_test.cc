// Each structure against the simplest thing that could stand for it.
#include "core/migration/page_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/migration/testing/draw.h"

namespace ferry::migration {
namespace {

using testing::draw_pages;
using testing::draw_range;
using testing::draw_ranges;
using testing::Flags;

PageRanges runs_of(const Flags& flags, PageRange range, bool wanted, size_t most) {
  PageRanges runs;
  for (uint64_t page = range.begin; page < range.end; ++page) {
    if (flags[page] == wanted) append_range(runs, {page, page + 1});
  }
  runs.resize(std::min(runs.size(), most));
  return runs;
}

RC_GTEST_PROP(PageSet, IsOneFlagForEachPage, ()) {
  const uint64_t pages = draw_pages();
  PageSet set(pages);
  Flags model(pages);
  for (const PageRange& range : draw_ranges(pages)) {
    const bool inserts = *rc::gen::arbitrary<bool>();
    inserts ? set.insert(range) : set.erase(range);
    std::fill(model.begin() + range.begin, model.begin() + range.end, inserts);

    const PageRange asked = draw_range(pages);
    const auto most = *rc::gen::element<size_t>(0, 1, 2, SIZE_MAX);
    RC_ASSERT(set.present(asked, most) == runs_of(model, asked, true, most));
    RC_ASSERT(set.absent(asked, most) == runs_of(model, asked, false, most));
    RC_ASSERT(set.count(asked) == count_pages(runs_of(model, asked, true, SIZE_MAX)));
    RC_ASSERT(set.contains(PageIndex(asked.begin)) == model[asked.begin]);
  }
}

TEST(PageSet, IgnoresTheBitsPastItsLastPage) {
  std::array<uint64_t, 2> words{~uint64_t{0}, ~uint64_t{0}};
  const TalliedSet set(PageSet(words, 70));
  EXPECT_EQ(set.missing(), 0);
  EXPECT_EQ(set.pages().present(set.pages().all()), (PageRanges{{0, 70}}));
}

RC_GTEST_PROP(Tally, DependsOnlyOnTheSet, ()) {
  const uint64_t pages = draw_pages();
  std::vector<uint64_t> words(words_for(pages));
  TalliedSet set(PageSet(words, pages));
  for (const PageRange& range : draw_ranges(pages)) set.insert(range);

  Tally page_by_page;
  for (uint64_t page = pages; page-- > 0;) {
    if (set.pages().contains(PageIndex(page))) page_by_page.add({page, page + 1});
  }
  RC_ASSERT(set.tally() == page_by_page);
  RC_ASSERT(set.tally() == TalliedSet(PageSet(words, pages)).tally());  // as after a crash
  RC_ASSERT(set.missing() == count_pages(set.pages().absent({0, pages})));
}

TEST(Tally, TellsApartEverySetOfTwelvePages) {
  std::set<uint64_t> digests;
  for (uint64_t word = 0; word < 4096; ++word) {
    digests.insert(TalliedSet(PageSet({&word, 1}, 12)).tally().digest);
  }
  EXPECT_EQ(digests.size(), 4096);
}

}  // namespace
}  // namespace ferry::migration
