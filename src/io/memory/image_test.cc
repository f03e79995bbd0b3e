#include "io/memory/image.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "base/units.h"

namespace ferry::memory {
namespace {

constexpr uint64_t kPages = 100;

wire::VmSpec spec_of(bool dense) {
  wire::VmSpec spec;
  spec.set_pages(kPages);
  spec.set_huge_pages(dense);
  return spec;
}

std::vector<std::byte> payload_of(std::initializer_list<int> fillings) {
  std::vector<std::byte> payload;
  for (const int filling : fillings) payload.insert(payload.end(), kPageBytes, std::byte(filling));
  return payload;
}

class DenseOrSparseImage : public ::testing::TestWithParam<bool> {
 protected:
  int last_byte_of(uint64_t page) const { return int(image.bytes({page, page + 1}).back()); }

  Image image = Image::create(spec_of(GetParam()), {}).value();
};

TEST_P(DenseOrSparseImage, WritesOnlyThePartsOfAPayloadThatWereClaimed) {
  ASSERT_TRUE(image.write({.copies = {{{10, 11}, 0}, {{12, 14}, 2}}}, payload_of({1, 2, 3, 4})));
  EXPECT_EQ(last_byte_of(10), 1);
  EXPECT_EQ(last_byte_of(11), 0);
  EXPECT_EQ(last_byte_of(13), 4);
  EXPECT_EQ(last_byte_of(14), 0);
}

TEST(DenseImage, ReadsEachClaimedPartIntoItsPlaceAndStopsAtAFailure) {
  const Image image = Image::create(spec_of(true), {}).value();
  std::vector<size_t> offsets;
  const auto read = [&](size_t offset, std::span<std::byte> into) -> Result<> {
    offsets.push_back(offset / kPageBytes);
    if (offsets.size() == 2) return fail("not authentic");
    std::ranges::fill(into, std::byte{9});
    return {};
  };
  EXPECT_FALSE(
      image.write_in_place({.copies = {{{10, 12}, 1}, {{20, 21}, 5}, {{30, 31}, 6}}}, read));
  EXPECT_EQ(offsets, (std::vector<size_t>{1, 5}));
  EXPECT_EQ(image.bytes({11, 12}).back(), std::byte{9});
  EXPECT_EQ(image.bytes({12, 13}).front(), std::byte{0});
}

TEST_P(DenseOrSparseImage, ZerosReplaceAProvisionalCopy) {
  ASSERT_TRUE(image.write({.copies = {{{98, 100}, 0}}}, payload_of({7, 7})));
  ASSERT_TRUE(image.write({.zeros = {{99, 100}}}, {}));
  EXPECT_EQ(last_byte_of(98), 7);
  EXPECT_EQ(last_byte_of(99), 0);
}

TEST_P(DenseOrSparseImage, APageWithOneByteIsNotZeros) {
  ASSERT_EQ(::pwrite(image.fd(), "x", 1, 51 * kPageBytes - 1), 1);
  EXPECT_EQ(image.zeros_end(PageIndex(50)), 50);
  EXPECT_EQ(image.zeros_end(PageIndex(49)), 50);
  EXPECT_GT(image.zeros_end(PageIndex(51)), 51);
  EXPECT_EQ(image.zeros_end(PageIndex(99)), kPages);
}

TEST_P(DenseOrSparseImage, LookingForZerosFillsNoHole) {
  ASSERT_EQ(::pwrite(image.fd(), "x", 1, 50 * kPageBytes), 1);
  EXPECT_EQ(image.survey(), 1);
  for (uint64_t page = 0; page < kPages; ++page) image.zeros_end(PageIndex(page));
  struct stat status{};
  ASSERT_EQ(::fstat(image.fd(), &status), 0);
  EXPECT_EQ(status.st_blocks * 512, kPageBytes);
}

// SEEK_DATA fails this on Linux 6.1, where tests/bugs/moving_page_is_taken_for_a_hole.py runs it.
TEST_P(DenseOrSparseImage, APageThatTheKernelIsMovingIsNotZeros) {
  for (uint64_t page = 0; page < kPages; ++page) {
    ASSERT_EQ(::pwrite(image.fd(), "x", 1, static_cast<off_t>(page * kPageBytes)), 1);
  }
  std::atomic<bool> done = false;
  const std::jthread mover([&] {
    constexpr long kLocal = 4, kMove = 2;  // MPOL_LOCAL and MPOL_MF_MOVE, which moves every page
    const std::span<const std::byte> all = image.bytes({0, kPages});
    for (int round = 0; round < 200; ++round) {
      ::madvise(const_cast<std::byte*>(all.data()), all.size(), MADV_POPULATE_READ);
      ::syscall(SYS_mbind, all.data(), all.size(), kLocal, nullptr, 0L, kMove);
    }
    done = true;
  });
  uint64_t wrong = 0;
  for (uint64_t page = 0; !done; page = (page + 1) % kPages) {
    wrong += image.zeros_end(PageIndex(page)) != page ? 1 : 0;
  }
  EXPECT_EQ(wrong, 0);
}

INSTANTIATE_TEST_SUITE_P(, DenseOrSparseImage, ::testing::Bool());

Image unsealed_image() {
  Fd file(::memfd_create("image", MFD_CLOEXEC));
  EXPECT_EQ(::ftruncate(file.get(), kPages * kPageBytes), 0);
  return Image::adopt(std::move(file), spec_of(true)).value();
}

TEST(Image, ADenseOneIsReservedOnlyOnceItHasAllOfItsMemory) {
  const Image image = Image::create(spec_of(true), {}).value();
  EXPECT_FALSE(image.has_memory_for(kPages));
  ASSERT_TRUE(image.reserve(kPages, {}, [] { return true; }));
  EXPECT_TRUE(image.has_memory_for(kPages));
}

TEST(Image, DamageIsRepairedOnlyOnceTheFileIsWholeAgain) {
  const Image image = unsealed_image();
  ASSERT_TRUE(image.reserve(kPages, {}, [] { return true; }));
  ASSERT_EQ(::ftruncate(image.fd(), 0), 0);
  EXPECT_FALSE(image.write({.copies = {{{6, 7}, 0}}}, payload_of({1})));
  image.repair();
  EXPECT_TRUE(image.damaged());
  ASSERT_EQ(::pwrite(image.fd(), "x", 1, kPages * kPageBytes - 1), 1);
  image.repair();
  EXPECT_FALSE(image.damaged());
  EXPECT_EQ(char(image.bytes({0, kPages}).back()), 'x');
}

// Makes a page raise SIGBUS although its file has data there, as failed RAM does.
void poison(const Image& image, uint64_t page) {
  const Fd empty(::memfd_create("empty", MFD_CLOEXEC));
  void* address = const_cast<std::byte*>(image.bytes({page, page + 1}).data());
  ASSERT_EQ(::mmap(address, kPageBytes, PROT_READ, MAP_SHARED | MAP_FIXED, empty.get(), 0),
            address);
}

TEST(Image, AnUnreadablePageIsNamedAndSpoilsNoOther) {
  const Image image = unsealed_image();
  ASSERT_TRUE(image.write({.copies = {{{6, 9}, 0}}}, payload_of({1, 2, 3})));
  poison(image, 7);
  EXPECT_EQ(image.zeros_end(PageIndex(7)), 7);
  image.repair();
  EXPECT_EQ(image.unreadable_pages(), (migration::PageRanges{{7, 8}}));
  EXPECT_NE(image.why_unreadable().find("page 7 "), std::string::npos);
  EXPECT_FALSE(image.has_read_truly({{6, 9}}));
  EXPECT_TRUE(image.has_read_truly({{6, 7}, {8, 9}}));
  EXPECT_EQ(image.bytes({8, 9}).front(), std::byte{3});
}

TEST(Image, WithTooManyUnreadablePagesNoneIsTrusted) {
  const Image image = unsealed_image();
  ASSERT_TRUE(image.reserve(kPages, {}, [] { return true; }));
  for (uint64_t page = 0; page < 70; ++page) poison(image, page);
  for (uint64_t page = 0; page < 70; ++page) EXPECT_EQ(image.zeros_end(PageIndex(page)), page);
  EXPECT_EQ(image.unreadable_pages(), (migration::PageRanges{{0, kPages}}));
  EXPECT_FALSE(image.has_read_truly({{90, 91}}));
}

TEST(Image, OneThatIsTruncatedIsNeitherZerosNorWritten) {
  const Image image = unsealed_image();
  ASSERT_EQ(::ftruncate(image.fd(), 0), 0);
  EXPECT_TRUE(image.truncated());
  EXPECT_EQ(image.zeros_end(PageIndex(5)), 5);
  EXPECT_FALSE(image.write({.copies = {{{6, 7}, 0}}}, payload_of({1})));
}

}  // namespace
}  // namespace ferry::memory
