#include "programs/controller/services/hosts_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.h"

namespace ferry::controller {
namespace {

class HostsFileTest : public testing::Test {
 protected:
  ~HostsFileTest() override { std::filesystem::remove(path); }

  Result<> load(std::string_view text) {
    EXPECT_TRUE(write_file(path, text, Readers::kOwner));
    return file.load(path);
  }

  const std::filesystem::path path = testing::TempDir() + "hosts-" + std::to_string(::getpid());
  HostsFile file;
};

TEST_F(HostsFileTest, RacksAndCellsDefaultAsTheAgentsDo) {
  ASSERT_TRUE(load("# the fleet\nh1\nh2 r1  # new\n\nh3 r2 east\n"));
  const auto& hosts = file.cells()->at(CellId("default"));
  ASSERT_EQ(hosts.size(), 2);
  EXPECT_EQ(hosts[0].rack, "default");
  EXPECT_EQ(hosts[1].rack, "r1");
  EXPECT_EQ(file.cells()->at(CellId("east")).at(0).name, "h3");
}

TEST_F(HostsFileTest, AMistakeChangesNothing) {
  ASSERT_TRUE(load("h1"));
  const auto before = file.cells();
  for (const char* text : {"", "h1 r1 east more", "h/1", "h1 r1\nh1 r2"}) {
    EXPECT_FALSE(load(text)) << text;
  }
  EXPECT_EQ(file.cells(), before);
}

}  // namespace
}  // namespace ferry::controller
