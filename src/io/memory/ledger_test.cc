// Real images, on a host whose free memory is made up.
#include "io/memory/ledger.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <list>

#include "base/units.h"
#include "io/memory/image.h"

namespace ferry::memory {
namespace {

constexpr uint64_t kPagesInMib = kMiB / kPageBytes;
constexpr uint64_t kMarginMib = 64;

bool always() { return true; }

class ShortHost : public ::testing::Test {
 protected:
  const Image& add_image(uint64_t mib, bool dense = true) {
    wire::VmSpec spec;
    spec.set_pages(mib * kPagesInMib);
    spec.set_huge_pages(dense);
    // On a real tmpfs, since a sealed memfd takes no pages beyond its end.
    const std::filesystem::path folder = "/dev/shm/ferry-ledger-" + std::to_string(::getpid());
    std::filesystem::create_directory(folder);
    images.push_back(Image::create(spec, folder, ledger).value());
    std::filesystem::remove_all(folder);
    return images.back();
  }

  std::vector<Limit> limits() const {
    uint64_t bytes = free_mib * kMiB;
    for (const Image& image : images) bytes -= std::min(bytes, pages_of(image) * kPageBytes);
    return {{"the machine", kGiB, bytes}};
  }

  static uint64_t pages_of(const Image& image) { return count_allocated_pages(image.fd()); }
  static Result<> write(const Image& image, uint64_t page) {
    return image.write({.copies = {{{page, page + 1}, 0}}}, std::vector(kPageBytes, std::byte{1}));
  }

  uint64_t free_mib = kMarginMib + 50;  // but for the images
  Ledger ledger{[this] { return limits(); }};
  std::list<Image> images;
};

TEST_F(ShortHost, RefusesWhatDoesNotFitAndSaysWhy) {
  const Image& image = add_image(60);
  EXPECT_THAT(image.promise(image.pages()).error(),
              ::testing::EndsWith("needs 61 MiB more, and the machine can spare 50"));
}

TEST_F(ShortHost, PromisesNoMemoryTwice) {
  const Image& first = add_image(30);
  const Image& second = add_image(30);
  ASSERT_TRUE(first.promise(first.pages()));
  EXPECT_FALSE(second.promise(second.pages()));
  images.pop_front();
  EXPECT_TRUE(second.promise(second.pages()));
}

TEST_F(ShortHost, CountsWhatAPromiseHasAlreadyTakenOnlyOnce) {
  const Image& first = add_image(32);
  const Image& second = add_image(16);
  ASSERT_TRUE(first.promise(first.pages()));
  ASSERT_TRUE(first.reserve(first.pages(), {0, 2}, always));
  ASSERT_TRUE(second.promise(second.pages()));
  EXPECT_TRUE(second.reserve(second.pages(), {}, always));
  EXPECT_TRUE(first.reserve(first.pages(), {1, 2}, always));
}

TEST_F(ShortHost, StopsReservingAndCopyingWhenAnotherProgramTakesTheRoom) {
  const Image& image = add_image(48);
  ASSERT_TRUE(image.promise(image.pages()));
  EXPECT_FALSE(image.reserve(image.pages(), {}, [&] {
    free_mib = kMarginMib;
    return true;
  }));
  EXPECT_FALSE(write(image, image.pages() - 1));
  EXPECT_LT(pages_of(image), 10 * kPagesInMib);
}

TEST_F(ShortHost, ASparseGiantsDataIsReservedAndThenNeedsNothingMore) {
  constexpr uint64_t kDataPages = 1000;
  const Image& giant = add_image(512 * kGiB / kMiB, /*dense=*/false);
  ASSERT_TRUE(giant.promise(kDataPages));
  ASSERT_TRUE(giant.reserve(kDataPages, {}, always));
  EXPECT_EQ(pages_of(giant), kDataPages);
  free_mib = 0;
  for (uint64_t index = 0; index < kDataPages - 1; ++index) {
    ASSERT_TRUE(write(giant, index * 1024));
    ASSERT_TRUE(write(giant, index * 1024));
    ASSERT_EQ(pages_of(giant), kDataPages);
  }
  giant.free_spare_pages();
  EXPECT_EQ(giant.survey(), kDataPages - 1);
  EXPECT_FALSE(giant.truncated());
}

TEST_F(ShortHost, ANewAgentFindsTheSparePagesWhateverItsRecordSaysHasArrived) {
  constexpr uint64_t kDataPages = 4000;
  for (const uint64_t said_to_have_arrived : {100, 2000, 5000}) {
    free_mib = 2 * kMarginMib;
    const Image& image = add_image(64, /*dense=*/false);
    const uint64_t reserved = image.pages_needed_for(kDataPages);
    ASSERT_TRUE(image.reserve(reserved, {}, always));
    for (uint64_t page = 0; page < kDataPages; ++page) {
      if (page == 2000) image.recall_spare_pages(kDataPages, said_to_have_arrived);
      ASSERT_TRUE(write(image, page));
      ASSERT_LE(pages_of(image), reserved) << said_to_have_arrived;
    }
    EXPECT_EQ(pages_of(image), said_to_have_arrived > 2000 ? kDataPages : reserved);
  }
}

TEST_F(ShortHost, ASparseImageHoldsJustItsReservationWhateverBecomesOfItsPages) {
  const Image& image = add_image(8, /*dense=*/false);
  ASSERT_TRUE(image.reserve(100, {}, always));
  ASSERT_TRUE(write(image, 1) && write(image, 2) && write(image, 60));
  ASSERT_TRUE(image.write({.zeros = {{0, 50}}, .touched = {{59, 62}, {2, 30}, {20, 40}}}, {}));
  EXPECT_EQ(pages_of(image), 100);
  image.spare_pages()->fill_hole([&] { return ::pwrite(image.fd(), "", 1, 45 * kPageBytes) == 1; });
  EXPECT_EQ(pages_of(image), 100);
  image.free_spare_pages();
  EXPECT_EQ(image.find_touched({{0, 60}}, 256), (migration::PageRanges{{2, 40}, {45, 46}}));
  EXPECT_EQ(image.find_touched({{0, 60}}, 3), (migration::PageRanges{{2, 5}}));
  EXPECT_EQ(image.bytes({2, 3}).back(), std::byte{0});
  EXPECT_EQ(image.bytes({60, 61}).back(), std::byte{1});  // it was not claimed as zeros
}

TEST_F(ShortHost, ASparseImageThatNeedsEveryPageNeverGivesOneUp) {
  const Image& image = add_image(5, /*dense=*/false);
  ASSERT_TRUE(image.reserve(700, {}, always));
  for (uint64_t page = 0; page < 10; ++page) ASSERT_TRUE(write(image, page));
  ASSERT_TRUE(image.reserve(image.pages(), {}, always));
  EXPECT_EQ(pages_of(image), image.pages());
  ASSERT_TRUE(image.write({.zeros = {{1, 9}}}, {}));
  image.free_spare_pages();
  EXPECT_EQ(pages_of(image), image.pages());
  for (uint64_t page = 0; page < 10; ++page) {
    EXPECT_EQ(image.bytes({page, page + 1}).back(), std::byte(page == 0 || page == 9)) << page;
  }
}

TEST_F(ShortHost, APromiseOutlastsTheSparePagesThatOnceMadeItGood) {
  const Image& first = add_image(30, /*dense=*/false);
  ASSERT_TRUE(first.promise(first.pages()) && first.reserve(first.pages(), {}, always));
  ASSERT_TRUE(first.spare_pages()->make_hole(0, first.pages()));
  const Image& second = add_image(30);
  EXPECT_FALSE(second.promise(second.pages()));
  first.free_spare_pages();
  EXPECT_FALSE(second.promise(second.pages()));
}

TEST_F(ShortHost, AGuestThatRunsIsOwedItsPagesThoughTheyDoNotFitAndGetsThoseThatDo) {
  const Image& giant = add_image(1024, /*dense=*/false);
  giant.owe_all_pages();
  EXPECT_FALSE(add_image(1).promise(1));
  EXPECT_TRUE(write(giant, 0));
}

TEST_F(ShortHost, ASparsePageThatWasNotReservedWaitsForRoom) {
  const Image& image = add_image(8, /*dense=*/false);
  free_mib = 1;
  EXPECT_FALSE(write(image, 0));
  free_mib = kMarginMib;
  EXPECT_TRUE(write(image, 0));
}

}  // namespace
}  // namespace ferry::memory
