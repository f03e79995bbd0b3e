#include "programs/qemu/local/local_files.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/check.h"
#include "base/files.h"
#include "programs/qemu/disks/host_cache.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;
using File = wire::DiskFile;

class LocalFiles : public testing::Test {
 protected:
  LocalFiles() {
    std::string pattern = testing::TempDir() + "ferry-local-XXXXXX";
    FERRY_CHECK(::mkdtemp(pattern.data()) != nullptr);
    folder = pattern;
    host.pools = {fmt::format("local={}/pool/", pattern), fmt::format("fast={}/fast", pattern)};
    for (const char* name :
         {"pool/vm/top", "pool/base", "pool/vm/swap", "fast/log", "shared/data"}) {
      FERRY_CHECK(write_file(folder / name, std::string(5000, 'x'), Readers::kOwner).has_value());
    }
  }
  ~LocalFiles() override { fs::remove_all(folder); }

  std::string source(const std::string& name) const {
    return fmt::format("<source file='{}'/>", (folder / name).string());
  }
  std::string disk(const std::string& name, const std::string& format = "raw",
                   const std::string& inside = "") const {
    return fmt::format("<disk><driver type='{}'/>{}{}</disk>", format, source(name), inside);
  }
  static std::string domain(const std::string& disks) {
    return "<domain><devices>" + disks + "</devices></domain>";
  }
  std::string refusal_of(const std::string& disks, const std::string& defined = "") const {
    const auto found =
        find_local_files(host, {.live = domain(disks), .definition = domain(defined)});
    return found ? "" : found.error();
  }

  fs::path folder;
  HostSettings host;
};

TEST_F(LocalFiles, AreThoseInAPoolEachOnceAndTheRestIsShared) {
  const std::string base = "<backingStore>" + source("pool/vm/../base") + "</backingStore>";
  const std::string xml = domain(disk("pool/vm/top", "qcow2", base) + disk("shared/data") +
                                 disk("pool/vm/swap") + disk("pool/base", "raw", "<readonly/>"));
  const wire::LocalDisks local = find_local_files(host, {.live = xml}).value();
  EXPECT_EQ(local.pool(), "local");
  ASSERT_EQ(local.files_size(), 3);
  EXPECT_EQ(local.files(0).kind(), File::GROWING);
  EXPECT_EQ(local.files(1).kind(), File::BASE);
  EXPECT_EQ(local.files(1).path(), (folder / "pool/base").string());
  EXPECT_EQ(local.files(2).kind(), File::FIXED);
  EXPECT_EQ(local.files(2).bytes(), 5000U);
  EXPECT_THAT(local.blocks(), testing::ElementsAre(wire::kMostDiskBlocks, 2U, 2U));
  EXPECT_THAT(without_files(xml, local), HasSubstr("shared/data"));
  EXPECT_THAT(without_files(xml, local), Not(HasSubstr("/pool/")));
}

TEST_F(LocalFiles, MayUseTheHostsCacheThoughADestinationHasYetToGetThem) {
  const std::string xml =
      domain("<disk><driver type='raw' cache='writeback'/>" + source("pool/base") + "</disk>");
  ASSERT_FALSE(has_unfit_cache(xml));
  EXPECT_FALSE(has_unfit_cache(without_files(xml, find_local_files(host, {.live = xml}).value())));
}

TEST_F(LocalFiles, AreNoneOnAHostWithoutPools) {
  host.pools.clear();
  EXPECT_EQ(find_local_files(host, {.live = domain(disk("pool/base"))}).value().ByteSizeLong(), 0U);
}

TEST_F(LocalFiles, SayWhyTheyCannotMove) {
  fs::create_symlink("base", folder / "pool/link");
  EXPECT_THAT(refusal_of(disk("pool/link")), HasSubstr("symbolic link"));
  EXPECT_THAT(refusal_of(disk("pool/base") + disk("fast/log")), HasSubstr("two pools"));
  EXPECT_THAT(refusal_of(disk("pool/base", "vmdk")), HasSubstr("neither raw nor qcow2"));
  EXPECT_THAT(refusal_of(disk("pool/base", "raw", "<shareable/>")), HasSubstr("other VMs"));
  EXPECT_THAT(refusal_of(disk("pool/base"), disk("pool/vm/swap")), HasSubstr("left behind"));
}

}  // namespace
}  // namespace ferry::qemu
