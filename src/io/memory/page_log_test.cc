#include "io/memory/page_log.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "io/memory/working_set.h"

namespace ferry::memory {
namespace {

using migration::PageRanges;

constexpr uint64_t kPages = 4096;
constexpr uint64_t kDirtyWords = kPages / 64;  // they follow the accessed ones
constexpr uint64_t kAll = ~uint64_t{0};

// As the guest would.
void set_word(const PageLog& log, uint64_t index, uint64_t word) {
  ASSERT_EQ(::pwrite(log.fd(), &word, sizeof word, index * sizeof word), sizeof word);
}

TEST(PageLog, ClearsOnlyTheDirtyBitsOfTheRange) {
  const PageLog log = PageLog::create(kPages).value();
  for (const uint64_t index : {uint64_t{0}, kDirtyWords, kDirtyWords + 1}) {
    set_word(log, index, kAll);
  }
  log.clear_dirty({60, 66});
  EXPECT_EQ(log.dirty_word(0), kAll >> 4);
  EXPECT_EQ(log.dirty_word(1), kAll << 2);
  EXPECT_EQ(log.take_accessed_word(0), kAll);
  EXPECT_EQ(log.take_accessed_word(0), 0);
}

TEST(WorkingSet, PutsPagesThatKeepBeingUsedBeforeThoseUsedOnce) {
  const PageLog log = PageLog::create(kPages).value();
  WorkingSet working_set(kPages);
  set_word(log, 0, 0b11);
  for (int second = 1; second <= 5; ++second) {
    set_word(log, 10, 0b1111);
    working_set.watch(std::bind_front(&PageLog::take_accessed_word, &log), Time(second * 1s));
  }
  EXPECT_EQ(working_set.busiest(100), (PageRanges{{640, 644}, {0, 2}}));
}

TEST(WorkingSet, SaysNothingOfAGuestThatNeverComesBack) {
  const PageLog log = PageLog::create(kPages).value();
  WorkingSet working_set(kPages);
  for (int second = 1; second <= 5; ++second) {
    set_word(log, second, kAll);
    working_set.watch(std::bind_front(&PageLog::take_accessed_word, &log), Time(second * 1s));
  }
  EXPECT_TRUE(working_set.busiest(100).empty());
}

}  // namespace
}  // namespace ferry::memory
