// The keys that make a model guest's pages look and change as real programs' do. The figures are
// those of journal/fitted-guests.md.
#include "programs/guest/page.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <cstring>
#include <map>
#include <vector>

#include "programs/guest/program.h"

namespace ferry::guest {
namespace {

Page page_with(const Texture& texture, uint64_t number, Contents contents) {
  Page page{};
  page.write(texture, PageIndex(number), contents);
  return page;
}

int count_changed_blocks(const Page& before, const Page& after) {
  constexpr size_t kBlockBytes = 256;
  int changed = 0;
  for (size_t at = 0; at < kPageBytes; at += kBlockBytes) {
    changed += std::memcmp(reinterpret_cast<const char*>(&before) + at,
                           reinterpret_cast<const char*>(&after) + at, kBlockBytes) != 0;
  }
  return changed;
}

TEST(Page, ByDefaultHasTheBytesThatEveryReleaseMakes) {
  const Page page = page_with({.seed = 5}, 7, {.version = 3});
  Generator generator{fold(fold(5, 7), 3)};
  for (const uint64_t word : page.payload) ASSERT_EQ(word, generator.next());
  EXPECT_EQ(page.number, 7U);
  EXPECT_EQ(page.version, 3U);
}

TEST(Page, ThatIsAdvancedEqualsOneThatIsWrittenAfresh) {
  for (const uint32_t write_bytes : {64, 1024, 4096}) {
    const Texture texture{.seed = 5, .repeated_percent = 72, .write_bytes = write_bytes};
    Page page = page_with(texture, 7, {.version = 1, .mark = 9});
    for (uint64_t version = 2; version < 150; ++version) {
      page.advance(texture, PageIndex(7), version);
      ASSERT_EQ(count_changed_blocks(page, page_with(texture, 7, {.version = version})), 0);
      ASSERT_TRUE(page.is_intact(PageIndex(7)));
      ASSERT_EQ(page.contents(texture), Contents{.version = version});
    }
  }
}

TEST(Page, CompressesAsTheProgramsDo) {
  for (const auto& [repeated, left] : {std::pair(0.0, 100.0), std::pair(35.0, 83.0),
                                       std::pair(72.0, 39.0), std::pair(95.0, 16.0)}) {
    std::vector<Page> pages(16);
    for (uint64_t number = 0; number < pages.size(); ++number) {
      pages[number] = page_with({.repeated_percent = repeated}, number, {.version = 1});
    }
    const size_t bytes = pages.size() * kPageBytes;
    std::vector<char> packed(ZSTD_compressBound(bytes));
    const size_t size = ZSTD_compress(packed.data(), packed.size(), pages.data(), bytes, 1);
    EXPECT_NEAR(100.0 * static_cast<double>(size) / static_cast<double>(bytes), left, 4)
        << repeated;
  }
}

TEST(Page, AGuestFittedToRedisChangesAsManyPagesAndBlocksInAQuarterSecond) {
  const Shape shape{.pages = 1185 * kMiB / kPageBytes, .vcpus = 1};
  const Result<Workload> workload =
      parse_workload(R"({"pattern": "hotset", "hot_percent": 7, "hot_access_percent": 80,)"
                     R"( "write_percent": 100, "small_write_percent": 80, "write_bytes": 1024})");
  ASSERT_TRUE(workload);
  State state = boot_state(*workload, shape);
  const Program program(*workload, shape, 0);
  const auto at_first = [](uint64_t page) { return Contents{.version = 1 + page}; };
  std::map<uint64_t, Contents> written;
  for (VcpuState& vcpu = state.vcpus[0]; vcpu.steps < 89'000 / 4;) {
    const Access access = program.next(vcpu);
    Contents& contents =
        written.try_emplace(access.page.value, at_first(access.page.value)).first->second;
    contents = contents.after(access.write, vcpu.steps);
    vcpu.saw(access.page, 0);
  }
  const Texture texture = texture_of(*workload);
  double blocks = 0;
  for (const auto& [page, contents] : written) {
    blocks += count_changed_blocks(page_with(texture, page, at_first(page)),
                                   page_with(texture, page, contents));
  }
  const auto pages = static_cast<double>(written.size());
  EXPECT_NEAR(pages, 16'500, 825);
  EXPECT_NEAR(100 * blocks / 16 / pages, 14, 2);
}

}  // namespace
}  // namespace ferry::guest
