#include "programs/qemu/disks/host_cache.h"

#include <gmock/gmock.h>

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
}

TEST(HostCache, ADiskThatNamesNoModeIsFlushedToo) {
  EXPECT_THAT(cached_files_of(domain(disk("", kFile) + disk("none", "<source file='/b'/>"))),
              ElementsAre("/a"));
  EXPECT_FALSE(drain_host_cache({"/no/such/file"}));
}

}  // namespace
}  // namespace ferry::qemu
