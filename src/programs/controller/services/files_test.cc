#include "programs/controller/services/files.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.h"
#include "base/latest.h"

namespace ferry::controller {
namespace {

class HostsFileTest : public testing::Test {
 protected:
  ~HostsFileTest() override { std::filesystem::remove(path); }

  Result<> load(std::string_view text) {
    EXPECT_TRUE(write_file(path, text, Readers::kOwner));
    return file.take(read_hosts(path));
  }

  const std::filesystem::path path = testing::TempDir() + "hosts-" + std::to_string(::getpid());
  Latest<HostsFile> file;
};

TEST_F(HostsFileTest, RacksAndCellsDefaultAsTheAgentsDo) {
  ASSERT_TRUE(load("# the fleet\nh1\nh2 r1  # new\n\nh3 r2 east\n"));
  const auto& hosts = file.get()->cells.at(CellId("default"));
  ASSERT_EQ(hosts.size(), 2);
  EXPECT_EQ(hosts[0].rack, "default");
  EXPECT_EQ(hosts[1].rack, "r1");
  EXPECT_EQ(file.get()->cells.at(CellId("east")).at(0).name, "h3");
}

TEST_F(HostsFileTest, AMistakeChangesNothing) {
  ASSERT_TRUE(load("h1"));
  const auto before = file.get();
  for (const char* text : {"", "h1 r1 east more", "h/1", "h1 r1\nh1 r2"}) {
    EXPECT_FALSE(load(text)) << text;
  }
  EXPECT_EQ(file.get(), before);
}

}  // namespace
}  // namespace ferry::controller
