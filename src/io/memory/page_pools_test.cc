// The pools are made up, so no test changes the machine's own.
#include "io/memory/page_pools.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/files.h"
#include "io/memory/numa.h"
#include "io/memory/shared_file.h"

namespace ferry::memory {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using wire::kGiantPageKib;
using wire::kHugePageKib;

wire::Region region(uint64_t first_mib, uint64_t mib, uint32_t page_kib = 0) {
  wire::Region made;
  made.set_first_page(first_mib * kMiB / kPageBytes);
  made.set_pages(mib * kMiB / kPageBytes);
  made.set_page_kib(page_kib);
  return made;
}

wire::Binding strictly(uint32_t node) { return {wire::Pins::STRICT, {node}}; }

class Pools : public testing::Test {
 protected:
  Pools() {
    put(root / "sys/devices/system/node/online", "0-1\n");
    for (const uint32_t node : {0, 1}) set_free_mib(node, 4096);
    put(image, "");
    restart();
  }
  ~Pools() override { fs::remove_all(root); }

  static void put(const fs::path& file, const std::string& text) {
    ASSERT_TRUE(write_file(file, text, Readers::kOwner));
  }
  void set_free_mib(uint32_t node, uint64_t mib) {
    put(folder_of_node(node, root) / "meminfo",
        fmt::format("Node 0 MemFree: {} kB\nNode 0 Inactive(file): 1024 kB\n", (mib - 1) * 1024));
  }
  fs::path pool(uint32_t node, uint32_t kib = kHugePageKib) const {
    return folder_of_node(node, root) / fmt::format("hugepages/hugepages-{}kB", kib);
  }
  void set_pages(const fs::path& folder, int all, int free) {
    put(folder / "nr_hugepages", std::to_string(all));
    put(folder / "free_hugepages", std::to_string(free));
  }
  static int pages(const fs::path& folder) {
    return std::stoi(*read_file(folder / "nr_hugepages"));
  }
  void restart() { pools = std::make_shared<PagePools>(root, root / "loans"); }
  std::unique_ptr<PagePools::Loan> lend(uint64_t mib, uint32_t kib = kHugePageKib) {
    wire::Regions regions;
    *regions.Add() = region(0, mib, kib);
    const Fd file(::open(image.c_str(), O_RDONLY | O_CLOEXEC));
    return std::make_unique<PagePools::Loan>(pools, image, file.get(), regions);
  }

  const fs::path root = fmt::format("{}/ferry-pools-{}", testing::TempDir(), ::getpid());
  const fs::path image = root / "image";
  std::shared_ptr<PagePools> pools;
};

TEST_F(Pools, ALoanLastsAsLongAsItsImageThroughRestarts) {
  set_pages(pool(1), 20, 20);
  EXPECT_EQ(lend(8)->draw(kHugePageKib, 8 * kMiB, {}).value().node, 1U);
  restart();
  pools->repay();
  EXPECT_EQ(pools->size_of({1, kHugePageKib}).whole_bytes, 40 * kMiB);
  EXPECT_TRUE(lend(8)->draw(kHugePageKib, 8 * kMiB, {}));  // the image had yet to take them
  EXPECT_EQ(pages(pool(1)), 16);
  fs::remove(image);
  set_pages(pool(1), 116, 116);  // by the operator
  for (int count = 0; count < 2; ++count) {
    restart();
    pools->repay();
    EXPECT_EQ(pages(pool(1)), 120);
  }
  EXPECT_TRUE(fs::is_empty(root / "loans"));
}

TEST_F(Pools, ACrashBeforeDuringOrAfterAChangeLosesNoPage) {
  for (const char* note : {"gone\n0 2048 2\n0 2048 4 18\n", "gone\n0 2048 6\n0 2048 -4 14\n"}) {
    for (const int found : {18, 15, 14}) {
      set_pages(pool(0), found, found);
      put(root / "loans/7", note);
      restart();
      pools->repay();
      EXPECT_EQ(pages(pool(0)), 20) << note << found;
    }
  }
}

TEST_F(Pools, PagesThatOthersUseOrHaveReservedAreLeft) {
  set_pages(pool(0), 20, 3);
  put(root / "sys/kernel/mm/hugepages/hugepages-2048kB/resv_hugepages", "1");
  const auto loan = lend(8);
  EXPECT_THAT(loan->draw(kHugePageKib, 8 * kMiB, strictly(1)).error(), HasSubstr("too few"));
  EXPECT_EQ(loan->draw(kHugePageKib, 8 * kMiB, strictly(0)).value().bytes, 4 * kMiB);
  EXPECT_EQ(pages(pool(0)), 18);
}

TEST_F(Pools, AGiantPageServesManyDrawsAndIsRepaidOnlyFromFreeMemory) {
  set_pages(pool(0, kGiantPageKib), 3, 3);
  auto loan = lend(2048, kGiantPageKib);
  for (const int left : {2, 2, 1}) {
    EXPECT_TRUE(loan->draw(kGiantPageKib, kGiB / 2, {}));
    EXPECT_EQ(pages(pool(0, kGiantPageKib)), left);
  }
  set_free_mib(0, 1000);
  fs::remove(image);
  loan.reset();
  EXPECT_EQ(pages(pool(0, kGiantPageKib)), 1);
  set_free_mib(0, 3000);
  pools->repay();
  EXPECT_EQ(pages(pool(0, kGiantPageKib)), 3);
}

using Nodes = Pools;

TEST_F(Nodes, MustHaveRoomForAllThatIsStrictlyBoundToThem) {
  set_free_mib(0, 3);
  std::vector<wire::BoundRegion> regions{{region(0, 2), strictly(0)}, {region(2, 1), strictly(0)}};
  EXPECT_TRUE(check_room_for(regions, root));
  regions[1].region = region(2, 2);
  EXPECT_THAT(check_room_for(regions, root).error(), HasSubstr("4 MiB needed, 3 free"));
  regions[1].binding.mode = wire::Pins::PREFERRED;
  EXPECT_TRUE(check_room_for(regions, root));
}

TEST_F(Nodes, ARegionsBindingHoldsForEveryMappingOfThatRegionAlone) {
  const SharedFile file = SharedFile::create("image", 4 * kMiB).value();
  const SharedFile other = SharedFile::map(reopen(file.fd(), O_RDWR).value(), 4 * kMiB).value();
  std::vector<wire::BoundRegion> regions{{region(0, 2), {}}, {region(2, 2), strictly(0)}};
  ASSERT_TRUE(bind_regions({file.data(), 4 * kMiB}, regions, root));
  EXPECT_TRUE(check_room_at(other.data(), UINT64_MAX));
  EXPECT_TRUE(check_room_at(other.data() + 2 * kMiB, kMiB));
  EXPECT_THAT(check_room_at(other.data() + 2 * kMiB, UINT64_MAX).error(), HasSubstr("NUMA node 0"));
  EXPECT_FALSE(bind_regions({file.data(), 2 * kMiB}, regions, root));
  regions[1].binding = strictly(2);
  EXPECT_THAT(bind_regions({file.data(), 4 * kMiB}, regions, root).error(),
              HasSubstr("node 2, which the host lacks"));
}

}  // namespace
}  // namespace ferry::memory
