#include "io/memory/write_tracker.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstdarg>
#include <thread>

#include <future>
#include <set>

#include "base/units.h"
#include "core/migration/page_set.h"
#include "io/memory/mapping_lock.h"
#include "io/memory/shared_file.h"
#include "io/memory/userfault.h"

namespace {

std::atomic<uint64_t> most_bytes_walked;  // by one call
// Scans with these flags leave out the last range that they found, as if it had no page table.
std::atomic<uint64_t> flags_of_skipping_scans = UINT64_MAX;

}  // namespace

// Stands in for the C library's, to see how much of a mapping each call covers.
extern "C" int ioctl(int fd, unsigned long request, ...) noexcept {
  va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  if (request == UFFDIO_UNREGISTER || request == UFFDIO_WRITEPROTECT ||
      request == UFFDIO_CONTINUE) {
    const uint64_t bytes = static_cast<const uffdio_range*>(argument)->len;
    most_bytes_walked = std::max(most_bytes_walked.load(), bytes);
  }
  const int result = static_cast<int>(::syscall(SYS_ioctl, fd, request, argument));
  const bool skips = _IOC_TYPE(request) == 'f' && _IOC_NR(request) == 16 && result > 0 &&
                     static_cast<const uint64_t*>(argument)[1] == flags_of_skipping_scans;
  return skips ? result - 1 : result;
}

namespace ferry::memory {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kPages = 40'000;  // more than one call's worth
constexpr uint64_t kBytes = kPages * kPageBytes;

class WriteTrackerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!tracker_) GTEST_SKIP() << tracker_.error();
  }

  std::byte* page(uint64_t index) const { return file_.data() + index * kPageBytes; }

  void start(uint64_t below = kPages) {
    ASSERT_TRUE(tracker_->track(dirty_, below, advise_));
    protected_to_ = below;
    std::ranges::fill(dirty_, 0);
  }

  void split_mappings() {
    advise_ = [this](uint64_t address, uint64_t bytes, int advice) {
      return ::madvise(page(0) + (address - reinterpret_cast<uint64_t>(page(0))), bytes, advice) ==
             0;
    };
  }

  // What the last scan finds. The pages are then protected again.
  std::vector<uint64_t> take_dirty() {
    tracker_->collect(dirty_);
    std::vector<uint64_t> pages = take_bits();
    if (!tracker_->is_tracking()) return pages;
    EXPECT_TRUE(tracker_->sweep(dirty_, {0, protected_to_}, advise_));
    take_bits();
    return pages;
  }

  std::vector<uint64_t> take_bits() {
    std::vector<uint64_t> pages;
    for (uint64_t index = 0; index < kPages; ++index) {
      if ((dirty_[index / 64] >> (index % 64) & 1) != 0) pages.push_back(index);
    }
    std::ranges::fill(dirty_, 0);
    return pages;
  }

  WriteTracker::Advise advise_;
  uint64_t protected_to_ = 0;
  SharedFile file_ = SharedFile::create("image", kBytes).value();
  std::array<uint64_t, migration::words_for(kPages)> dirty_{};
  Result<WriteTracker> tracker_ = WriteTracker::for_this_process({file_.data(), kBytes});
};

TEST(WriteTrackerKernel, AnEarlierReleaseIsRefusedThoughItHasTheCalls) {
  const int usual = ::personality(UNAME26);  // uname(2) then gives a release of 2.6
  ASSERT_NE(usual, -1);
  const Result<> checked = WriteTracker::check_kernel();
  ::personality(usual);
  EXPECT_FALSE(checked);
}

TEST_F(WriteTrackerTest, AKernelWhoseScanSkipsADiscardedRangeIsRefused) {
  EXPECT_TRUE(WriteTracker::check_kernel());
  for (const uint64_t flags : {2, 3}) {  // the last scan, and one that protects
    flags_of_skipping_scans = flags;
    const Result<> checked = WriteTracker::check_kernel();
    const Result<WriteTracker> of_a_vm = WriteTracker::for_process(
        Fd(static_cast<int>(::syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY))),
        Fd(::open("/proc/self/pagemap", O_RDONLY)), reinterpret_cast<uint64_t>(page(0)), kPages);
    flags_of_skipping_scans = UINT64_MAX;
    ASSERT_FALSE(checked || of_a_vm);
    EXPECT_THAT(checked.error(), testing::HasSubstr("misses writes"));
    EXPECT_EQ(of_a_vm.error(), checked.error());
  }
}

TEST_F(WriteTrackerTest, SeesWritesToHolesAndByTheKernelButNoReads) {
  *page(5) = std::byte{1};
  start();
  EXPECT_THAT(take_dirty(), IsEmpty());
  *page(5) = std::atomic_ref(*page(6)).load();
  *page(kPages - 1) = std::byte{1};
  ASSERT_EQ(::pread(file_.fd(), page(700), 8, 0), 8);
  EXPECT_THAT(take_dirty(), ElementsAre(5, 700, kPages - 1));
  EXPECT_THAT(take_dirty(), IsEmpty());
}

TEST_F(WriteTrackerTest, SeesAWriteWhosePageWasUnmappedSince) {
  start();
  *page(9) = std::byte{1};
  ASSERT_EQ(::madvise(page(0), 1024 * kPageBytes, MADV_DONTNEED), 0);
  EXPECT_THAT(take_dirty(), ElementsAre(9));
}

TEST_F(WriteTrackerTest, PagesThatAreNotProtectedYetAreDirty) {
  split_mappings();
  start(kPages - 2);
  *page(5) = std::atomic_ref(*page(6)).load();
  EXPECT_THAT(take_dirty(), ElementsAre(5, kPages - 2, kPages - 1));
}

TEST_F(WriteTrackerTest, AStepHidesNoEarlierWriteFromTheLastScan) {
  start(100);
  *page(5) = *page(9) = std::byte{1};
  ASSERT_EQ(::madvise(page(9), kPageBytes, MADV_DONTNEED), 0);
  start(kPages - 1);
  EXPECT_THAT(take_dirty(), ElementsAre(5, 9, kPages - 1));
}

TEST_F(WriteTrackerTest, EveryPageIsDirtyWhileNothingIsTracked) {
  EXPECT_THAT(take_dirty(), SizeIs(kPages));
  start();
  tracker_->stop();
  EXPECT_THAT(take_dirty(), SizeIs(kPages));
}

TEST_F(WriteTrackerTest, StoppingGivesAllOfTheMappingUpButNeverLocksItForLong) {
  start();
  tracker_->stop();
  EXPECT_EQ(most_bytes_walked, kMostBytesUnderLock);
  Result<WriteTracker> next = WriteTracker::for_this_process({file_.data(), kBytes});
  EXPECT_TRUE(next->track(dirty_, kPages, {}));
}

TEST_F(WriteTrackerTest, MappingALongRunNeverLocksItForLongEither) {
  const auto address = reinterpret_cast<uint64_t>(page(0));
  ASSERT_EQ(::madvise(page(0), kBytes, MADV_POPULATE_WRITE), 0);
  Fd fd(static_cast<int>(::syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_MINOR_SHMEM};
  uffdio_register all{.range = {address, kBytes}, .mode = UFFDIO_REGISTER_MODE_MINOR};
  ASSERT_EQ(::ioctl(fd.get(), UFFDIO_API, &api), 0);
  ASSERT_EQ(::ioctl(fd.get(), UFFDIO_REGISTER, &all), 0);
  ASSERT_EQ(::madvise(page(0), kBytes, MADV_DONTNEED), 0);
  // The kernel's own fault on a page that is not mapped fails, and waits for nobody.
  const auto is_all_mapped = [&] { return ::madvise(page(0), kBytes, MADV_POPULATE_READ) == 0; };
  const Userfault faults(std::move(fd), address, kPages);
  EXPECT_FALSE(is_all_mapped());
  faults.map({{0, kPages}});
  EXPECT_TRUE(is_all_mapped());
  EXPECT_EQ(most_bytes_walked, kMostBytesUnderLock);
}

TEST_F(WriteTrackerTest, MappingNeighboursWakesWhoeverWaitsForAnyOfThem) {
  const auto address = reinterpret_cast<uint64_t>(page(0));
  ASSERT_EQ(::madvise(page(0), kBytes, MADV_POPULATE_WRITE), 0);
  Fd fd(static_cast<int>(::syscall(SYS_userfaultfd, O_NONBLOCK | UFFD_USER_MODE_ONLY)));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_MINOR_SHMEM};
  uffdio_register all{.range = {address, kBytes}, .mode = UFFDIO_REGISTER_MODE_MINOR};
  ASSERT_EQ(::ioctl(fd.get(), UFFDIO_API, &api), 0);
  ASSERT_EQ(::ioctl(fd.get(), UFFDIO_REGISTER, &all), 0);
  ASSERT_EQ(::madvise(page(0), kBytes, MADV_DONTNEED), 0);
  const Userfault faults(std::move(fd), address, kPages);
  const migration::PageRanges ranges{{9, 10}, {1, 2}, {4, 6}, {7, 8}, {500, 501}};
  std::vector<std::future<std::byte>> vcpus;
  for (const migration::PageRange& range : ranges) {
    vcpus.push_back(std::async(std::launch::async, [&] { return *page(range.end - 1); }));
  }
  std::set<PageIndex> awaited;
  while (awaited.size() < ranges.size()) {
    const auto read = faults.read_faults();
    for (const Userfault::Fault& fault : read.value()) awaited.insert(fault.page);
  }
  faults.map(ranges);
  for (const auto& vcpu : vcpus) EXPECT_EQ(vcpu.wait_for(30s), std::future_status::ready);
  EXPECT_NE(::madvise(page(3), kPageBytes, MADV_POPULATE_READ), 0);
  faults.release();
}

// A guest runs on after a stop if the path could not be proved, and pre-copy goes on.
TEST_F(WriteTrackerTest, TheLastScanMayBeFollowedByMoreStepsAndAnotherScan) {
  start(100);
  *page(5) = std::byte{1};
  EXPECT_THAT(take_dirty(), SizeIs(1 + kPages - 100));
  *page(5) = std::byte{2};
  start(kPages - 1);
  *page(200) = std::byte{1};
  EXPECT_THAT(take_dirty(), ElementsAre(5, 200, kPages - 1));
}

TEST_F(WriteTrackerTest, AWriteIsFoundByEveryScanUntilItsPageIsProtectedAgain) {
  start();
  *page(5) = *page(900) = std::byte{1};
  tracker_->collect(dirty_);
  EXPECT_THAT(take_bits(), ElementsAre(5, 900));
  ASSERT_TRUE(tracker_->track(dirty_, 0, advise_));
  EXPECT_THAT(take_bits(), ElementsAre(5, 900));
  ASSERT_TRUE(tracker_->sweep(dirty_, {0, 100}, advise_));
  EXPECT_THAT(take_bits(), ElementsAre(5));
  EXPECT_THAT(take_dirty(), ElementsAre(900));
}

TEST_F(WriteTrackerTest, ASweepSetsTheBitsOfWhatItProtectsAndSplittingChangesNoByte) {
  split_mappings();
  *page(3) = std::byte{7};
  start(0);
  tracker_->prepare(dirty_, {1, 3}, advise_);
  EXPECT_THAT(take_bits(), ElementsAre(1, 2));
  ASSERT_TRUE(tracker_->sweep(dirty_, {2, 4}, advise_));
  EXPECT_THAT(take_bits(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(*page(3), std::byte{7});
  tracker_->collect(dirty_);
  EXPECT_THAT(take_bits(), SizeIs(kPages - 4));
}

// tests/bugs/last_scan_misses_a_write.py runs this under another kernel, with swap and compaction.
TEST_F(WriteTrackerTest, TheLastScanFindsWritesWhateverTheKernelDoesWithTheirPages) {
  constexpr uint64_t kUsed = 4096;
  constexpr int kPageOut = 21;  // MADV_PAGEOUT
  split_mappings();
  ASSERT_EQ(::madvise(page(0), kUsed * kPageBytes, MADV_POPULATE_WRITE), 0);
  start(kUsed);
  for (uint64_t round = 0; round < 60; ++round) {
    // Single pages, or all that two page tables map, which the kernel may then free.
    const uint64_t stride = round % 2 == 0 ? 7 : 1;
    std::vector<uint64_t> written;
    for (uint64_t index = round; index < 1536 + round; index += stride) {
      *page(index) = static_cast<std::byte>(round);
      written.push_back(index);
    }
    const int advice = std::array{MADV_NORMAL, kPageOut, MADV_DONTNEED}[round % 3];
    ASSERT_EQ(::madvise(page(0), kUsed * kPageBytes, advice), 0);
    for (int scan = 0; scan < 10; ++scan) {
      tracker_->collect(dirty_);
      ASSERT_TRUE(std::ranges::includes(take_bits(), written)) << round;
    }
    ASSERT_TRUE(tracker_->sweep(dirty_, {0, kUsed}, advise_));
    take_bits();
  }
}

// So many passes protect what they find. The others would hide a write that one of those had lost.
class WithSweeps : public WriteTrackerTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(WriteTrackerTest, WithSweeps, testing::Values(20, 15));

TEST_P(WithSweeps, CopyingWhatItFindsKeepsUpWithAWriter) {
  const auto word = [&](uint64_t index) {
    return std::atomic_ref(*reinterpret_cast<uint64_t*>(page(index)));
  };
  std::vector<uint64_t> copy(kPages);
  start();
  std::jthread writer([&](const std::stop_token& token) {
    for (uint64_t step = 1; !token.stop_requested(); ++step) word(step * 7919 % kPages) = step;
  });
  for (int pass = 0; pass < 20; ++pass) {
    if (pass == 19) writer = {};
    if (pass < GetParam()) {
      EXPECT_TRUE(tracker_->sweep(dirty_, {0, kPages}, advise_));
    } else {
      tracker_->collect(dirty_);
    }
    for (const uint64_t index : take_bits()) copy[index] = word(index);
  }
  for (uint64_t index = 0; index < kPages; ++index) ASSERT_EQ(copy[index], word(index)) << index;
}

}  // namespace
}  // namespace ferry::memory
