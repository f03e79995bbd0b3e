#include "programs/qemu/disks/host_cache.h"

#include <gmock/gmock.h>
#include <linux/magic.h>

#include "programs/qemu/links/domain_xml.h"

namespace ferry::qemu {
namespace {

using ::testing::ElementsAre;

constexpr const char* kFile = "<source file='/a'/>";

std::string disk(const std::string& mode, const std::string& rest) {
  return "<disk><driver" + (mode.empty() ? "" : " cache='" + mode + "'") + "/>" + rest + "</disk>";
}

std::string domain(const std::string& disks) {
  return "<domain><devices>" + disks + "</devices></domain>";
}

TEST(HostCache, OnlyFilesAndNbdMayHaveOne) {
  for (const char* mode : {"", "default", "writeback", "writethrough"}) {
    for (const char* source : {kFile, "<source protocol='nbd'/>"}) {
      EXPECT_FALSE(has_unfit_cache(domain(disk(mode, source)))) << mode << source;
    }
    for (const std::string source : {"<source dev='/dev/a'/>", "<source protocol='rbd' name='a'/>",
                                     "<source file='/a'/><shareable/>"}) {
      EXPECT_TRUE(has_unfit_cache(domain(disk(mode, source)))) << mode << source;
      EXPECT_FALSE(has_unfit_cache(domain(disk(mode, source + "<readonly/>"))));
      EXPECT_FALSE(has_unfit_cache(domain(disk("none", source))));
    }
  }
  EXPECT_TRUE(has_unfit_cache(domain(disk("unsafe", kFile))));
  EXPECT_FALSE(has_unfit_cache(domain(disk("", ""))));
}

TEST(HostCache, AVmArrivesWithoutItAndKeepsItsDisksWriteCache) {
  const std::string arrived =
      without_host_cache(domain(disk("writeback", kFile) + disk("writethrough", kFile) +
                                disk("writeback", std::string(kFile) + "<readonly/>")));
  EXPECT_THAT(select(parse_xml(arrived), "//@cache"),
              ElementsAre("none", "directsync", "writeback"));
  EXPECT_THAT(cached_files_of(arrived), ElementsAre());
  EXPECT_FALSE(names_host_cache(arrived));
  EXPECT_TRUE(names_host_cache(domain(disk("writethrough", "<source protocol='nbd'/>"))));
}

TEST(HostCache, ADiskThatNamesNoModeIsFlushedToo) {
  EXPECT_THAT(cached_files_of(domain(disk("", kFile) + disk("none", "<source file='/b'/>"))),
              ElementsAre("/a"));
  EXPECT_FALSE(flush_host_cache({"/no/such/file"}));
}

TEST(HostCache, OnlySharedFileSystemsThatHaveBeenTestedMayHaveOne) {
  EXPECT_TRUE(may_share_cached_files(NFS_SUPER_MAGIC));
  for (const int64_t other : {int64_t{CEPH_SUPER_MAGIC}, int64_t{OCFS2_SUPER_MAGIC},
                              int64_t{SMB2_SUPER_MAGIC}, int64_t{V9FS_MAGIC}}) {
    EXPECT_FALSE(may_share_cached_files(other)) << other;
  }
}

TEST(HostCache, ADestinationForgetsTheFilesThatTheNextStartWouldCache) {
  const std::string chain = std::string(kFile) + "<backingStore><source file='/b'/></backingStore>";
  const std::string direct = domain(disk("none", chain));
  const std::string cached = domain(disk("writeback", chain));
  EXPECT_THAT(files_to_forget({.live = cached}), ElementsAre("/a", "/b"));
  EXPECT_THAT(files_to_forget({.live = direct, .definition = cached}), ElementsAre("/a", "/b"));
  EXPECT_THAT(files_to_forget({.live = direct, .definition = direct}), ElementsAre());
}

}  // namespace
}  // namespace ferry::qemu
