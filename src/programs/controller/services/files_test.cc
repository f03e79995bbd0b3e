#include "programs/controller/services/files.h"

#include <gmock/gmock.h>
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

TEST_F(HostsFileTest, AByteOrderMarkIsNoPartOfAName) {
  ASSERT_TRUE(load("\uFEFFh1 r1\r\n"));
  EXPECT_TRUE(file.get()->homes.contains("h1"));
}

TEST_F(HostsFileTest, AMistakeIsNamedWithItsLine) {
  EXPECT_THAT(load("# hosts\nHost Rack Cell\nh1").error(),
              testing::HasSubstr(":2: this looks like a heading"));
  EXPECT_THAT(load("h1\nh2\u00A0r1").error(), testing::HasSubstr(R"(:2: "h2\xa0r1")"));
}

TEST_F(HostsFileTest, NoHeadingIsTakenForAHost) {
  for (const std::string heading :
       {"node rack cell", "id rack cell", "Server Rack", "hostname", "host_name rack_id cell_id",
        "cell rack host", "box rack cell"}) {
    EXPECT_FALSE(load(heading + "\nh1 r1 east")) << heading;
  }
  EXPECT_TRUE(load("node1 rack1 cell1\nnode2 rack\nhost r1"));
}

TEST_F(HostsFileTest, AnEmptyColumnDoesNotMakeACellARack) {
  EXPECT_THAT(load("h1\t\teast\nh2\tr1\teast").error(), testing::HasSubstr("'h1 default east'"));
  EXPECT_TRUE(load("h1 east default\nh2 r1 east\nh3 default\nh4"));
}

TEST_F(HostsFileTest, ACellMayBeNamedAfterARack) {
  ASSERT_TRUE(load("h1 r1\nh2 r1 r1"));
  EXPECT_EQ(file.get()->cells.at(CellId("default")).at(0).rack, "r1");
}

TEST_F(HostsFileTest, ASpaceInARulesSelectorIsNamed) {
  const char* rules = R"({"policies": [{"name": "db", "selector": "tier=db, gpu"}]})";
  ASSERT_TRUE(write_file(path, rules, Readers::kOwner));
  EXPECT_THAT(read_rules(path).error(), testing::HasSubstr("has a space"));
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
