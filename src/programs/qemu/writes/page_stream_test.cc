#include "programs/qemu/writes/page_stream.h"

#include <gmock/gmock.h>

#include "programs/qemu/writes/testing_stream.h"
#include "programs/qemu/writes/written_pages.h"

namespace ferry::qemu::page_stream {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// QEMU lists its blocks by size. The image has the small node first, and padding after it.
class PageStreamTest : public testing::Test {
 protected:
  static TestingStream begun(bool has_footers = true) {
    return TestingStream(has_footers)
        .begin({{"large", 3 * kPageBytes}, {"small", 2 * kPageBytes}, {"bios", kPageBytes}});
  }

  Result<std::string> read(const std::string& text, size_t most = SIZE_MAX) {
    pages.emplace(BlockPlaces{{"small", {0, 2}}, {"large", {63, 66}}});
    return read_all(reader_of(text, most), *pages);
  }
  std::string refusal_of(TestingStream stream) {
    const Result<std::string> devices = read(stream.end({}, "devices").take());
    return devices ? "none" : devices.error();
  }
  std::array<uint64_t, 2> take(migration::PageRange range = {0, 128}) {
    std::array<uint64_t, 2> dirty{};
    pages->take(range, dirty);
    return dirty;
  }

  std::optional<WrittenPages> pages;
  const std::string whole = begun()
                                .list({{"large", 0, true}, {"", 2}, {"bios", 0, true}})
                                .list({})
                                .end({{"small", 1, true}}, "devices")
                                .take();
  const std::string devices = std::string(TestingStream::kHead) + "\4devices";
};

TEST_F(PageStreamTest, GivesEachPageItsPlaceInTheImageHoweverTheStreamIsSplit) {
  for (const size_t most : {size_t{1}, size_t{7}, size_t{4096}, SIZE_MAX}) {
    EXPECT_EQ(read(whole, most).value(), devices);
    EXPECT_EQ(pages->count(), 4);
    EXPECT_THAT(take(), ElementsAre(uint64_t{1} << 63U | 2U, 2));
  }
}

TEST_F(PageStreamTest, GivesAPageOutOnceAndOnlyWithinTheRangeThatIsAskedFor) {
  ASSERT_TRUE(read(whole));
  EXPECT_THAT(take({2, 65}), ElementsAre(uint64_t{1} << 63U, 0));
  EXPECT_THAT(take(), ElementsAre(2, 2));
  EXPECT_THAT(take(), ElementsAre(0, 0));
}

TEST_F(PageStreamTest, HasListedAllOnlyOnceEveryPageOfTheImageHasCome) {
  TestingStream stream = begun().list({{"large", 0}, {"", 1}, {"", 2}, {"", 2}, {"small", 0}});
  ASSERT_TRUE(read(TestingStream(stream).end({{"bios", 0}}, "").take()));
  EXPECT_FALSE(pages->has_listed_all());
  ASSERT_TRUE(read(stream.end({{"", 1}}, "").take()));
  EXPECT_TRUE(pages->has_listed_all());
}

TEST_F(PageStreamTest, ReadsTheStreamOfAMachineTypeThatHasNoFooters) {
  EXPECT_EQ(read(begun(false).list({{"small", 0}}).end({}, "devices").take()).value(), devices);
  EXPECT_THAT(take(), ElementsAre(1, 0));
}

TEST_F(PageStreamTest, SkipsTheBallastAndThePings) {
  TestingStream stream = begun().put(8, 1).put(2, 2).put(4, 2).put(1, 4).put(8, 1).put(3 << 16, 4);
  stream.open(3, "dirty-bitmap", 1).put(0x1c, 1).name("n").name("b").put(0, 5).put(1, 1).close(3);
  stream.list({}, TestingStream::kEnd).put(TestingStream::kEnd, 1).put(3, 4);
  stream.put(0x42, 1).put(0, 4).put(0, 8).put(0x40, 1).put(0, 4).put(0, 8).put(2, 8).add("\1\1");
  EXPECT_EQ(read(stream.put(1, 1).close(3).add("\4devices").take()).value(), devices);
}

TEST_F(PageStreamTest, GivesNoDevicesIfItEndsAnywhereBeforeThem) {
  for (size_t bytes = 0; bytes < whole.find("\4devices"); ++bytes) {
    ASSERT_FALSE(read(whole.substr(0, bytes))) << bytes;
  }
}

TEST_F(PageStreamTest, GivesNoDevicesIfTheConnectionBreaksAmongThem) {
  const Read all = reader_of(whole, SIZE_MAX);
  const auto broken = [&](std::span<char> into) {
    const Result<size_t> count = all(into);
    return count != 0U ? count : fail("it was reset");
  };
  pages.emplace(BlockPlaces{});
  EXPECT_THAT(read_all(broken, *pages).error(), HasSubstr("it was reset"));
}

TEST_F(PageStreamTest, RefusesWhatCouldHideAPage) {
  const auto with_form = [](uint64_t form) {
    return begun().put(TestingStream::kPart, 1).put(TestingStream::kRam, 4).put(form, 8);
  };
  EXPECT_EQ(refusal_of(begun()), "none");
  EXPECT_THAT(refusal_of(with_form(0x40)), HasSubstr("unknown form 0x40"));    // xbzrle
  EXPECT_THAT(refusal_of(with_form(0x100)), HasSubstr("unknown form 0x100"));  // compressed
  EXPECT_THAT(refusal_of(with_form(0x200)), HasSubstr("unknown form 0x200"));  // multifd
  EXPECT_THAT(refusal_of(begun().open(9, "0000:00:04.0/vfio", 1)), HasSubstr("vfio"));
  EXPECT_THAT(refusal_of(begun().put(8, 1).put(3, 2).put(16, 2)), HasSubstr("command 3"));
  EXPECT_THAT(refusal_of(begun().put(5, 1).name("x-ignore-shared")), HasSubstr("kind 5"));
  EXPECT_THAT(refusal_of(begun().add("\4an early device")), HasSubstr("kind 4"));
  EXPECT_THAT(refusal_of(begun().list({}, TestingStream::kEnd)), HasSubstr("not open"));
  EXPECT_THAT(refusal_of(begun().close(9)), HasSubstr("footer"));
  EXPECT_THAT(refusal_of(TestingStream().add("\x16\3\1 is TLS")), HasSubstr("not a plain"));
}

TEST_F(PageStreamTest, RefusesAPageOutsideItsBlocks) {
  EXPECT_THAT(refusal_of(begun().list({{"small", 2}})), HasSubstr("in no block"));
  EXPECT_THAT(refusal_of(begun().list({{"other", 0}})), HasSubstr("in no block"));
  EXPECT_THAT(refusal_of(begun().list({{"", 0}})), HasSubstr("in no block"));
}

TEST_F(PageStreamTest, RefusesRamThatIsNotTheImages) {
  const auto with = [&](const std::vector<Block>& blocks) {
    return refusal_of(TestingStream().begin(blocks));
  };
  const Block large{"large", 3 * kPageBytes};
  EXPECT_THAT(with({large}), HasSubstr("'small'"));
  EXPECT_THAT(with({large, {"small", 3 * kPageBytes}}), HasSubstr("'small'"));
  EXPECT_THAT(with({large, {"small", 2 * kPageBytes}, large}), HasSubstr("is wrong"));
}

}  // namespace
}  // namespace ferry::qemu::page_stream
