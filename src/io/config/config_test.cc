#include <gmock/gmock.h>
#include <unistd.h>

#include "base/files.h"
#include "core/fleet/api.pb.h"
#include "io/config/json_file.h"
#include "io/config/toml_options.h"

namespace ferry::config {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class ConfigFiles : public testing::Test {
 protected:
  ~ConfigFiles() override { std::filesystem::remove(path); }

  // These two return the error, if there is one.
  std::string toml(std::string_view text, const std::string& flags = "") {
    EXPECT_TRUE(write_file(path, text, Readers::kOwner));
    CLI::App app;
    add_config_option(app);
    app.add_option("--command", command);
    app.add_option("--folders", folders)->delimiter(',');
    app.add_option("--mbit", mbit)->check(CLI::PositiveNumber);
    app.add_option("--cores", cores);
    app.add_option("--fast", fast);
    try {
      app.parse("--config " + path.string() + " " + flags);
    } catch (const CLI::ParseError& error) {
      return error.what();
    }
    return "";
  }
  std::string json(std::string_view text) {
    EXPECT_TRUE(write_file(path, text, Readers::kOwner));
    const Result<> read = read_json(path, rules);
    return read ? "" : read.error();
  }

  const std::filesystem::path path = testing::TempDir() + "config-" + std::to_string(::getpid());
  std::string command;
  std::vector<std::string> folders;
  uint32_t mbit = 0;
  double cores = 0;
  bool fast = true;
  api::Rules rules;
};

auto names(int line, const std::string& cause) {
  return AllOf(HasSubstr(":" + std::to_string(line) + ": "), HasSubstr(cause));
}

TEST_F(ConfigFiles, EveryFormOfTextArrivesWhole) {
  for (const std::string quote : {"\"", "'", "\"\"\"", "'''"}) {
    EXPECT_EQ(toml("command = " + quote + "[ -e a,b ] && run #42 [x]" + quote + " # why"), "");
    EXPECT_EQ(command, "[ -e a,b ] && run #42 [x]");
  }
  EXPECT_EQ(toml(R"(command = "say \"it\"")"), "");
  EXPECT_EQ(command, "say \"it\"");
}

TEST_F(ConfigFiles, ListsAndNumbersAreTomls) {
  EXPECT_EQ(toml("folders = []\nmbit = 25_000\ncores = 0.5\nfast = false"), "");
  EXPECT_EQ(std::tuple(folders.size(), mbit, cores, fast), std::tuple(0U, 25000U, 0.5, false));
  EXPECT_EQ(toml("\uFEFFfolders = [\r\n  '/a', # one\r\n  '/b',\r\n]\r\n"), "");
  EXPECT_THAT(folders, ElementsAre("/a", "/b"));
}

TEST_F(ConfigFiles, TextThatLooksLikeANumberIsNotRespelled) {
  for (const std::string name : {"1.10", "1_2", "1e2", "0x1f"}) {
    EXPECT_THAT(toml("\ncommand = " + name), names(2, "in quotes"));
  }
  for (const std::string end : {"", "\n", " # why\r\n"}) {
    EXPECT_EQ(toml("cores = 1.50\ncommand = 12" + end), "");
    EXPECT_EQ(command, "12");
  }
}

TEST_F(ConfigFiles, SpacesAroundAListsCommasAreNoPartOfItsItems) {
  EXPECT_EQ(toml("folders = '/a, /b c ,/d,'"), "");
  EXPECT_THAT(folders, ElementsAre("/a", "/b c", "/d"));
}

TEST_F(ConfigFiles, NoNumberOrFlagIsGuessed) {
  for (const std::string key : {"mbit", "cores", "fast"}) {
    EXPECT_THAT(toml("\n" + key + " = ''"), names(2, "is empty"));
  }
  EXPECT_THAT(toml("\nmbit = 25.000"), names(2, "whole number"));
  EXPECT_THAT(toml("\nmbit = 2.500"), names(2, "mbit"));
  EXPECT_EQ(toml("mbit = 25.0\ncores = 2.000\ncommand = ''"), "");
  EXPECT_EQ(std::tuple(mbit, cores), std::tuple(25U, 2.0));
}

TEST_F(ConfigFiles, AFlagOverridesAKey) {
  EXPECT_EQ(toml("mbit = 1", "--mbit 2"), "");
  EXPECT_EQ(mbit, 2);
}

TEST_F(ConfigFiles, AMistakeInTomlIsNamedWithItsLine) {
  EXPECT_THAT(toml("mbit = 1\n\nmbit = 2"), names(3, "mbit"));
  EXPECT_THAT(toml("\ncommand =\u00A0'run'"), names(2, "00A0"));
  EXPECT_THAT(toml("\ncolour = 'red'"), names(2, "colour"));
  EXPECT_THAT(toml("\nmbit = 'fast'"), names(2, "mbit"));
  EXPECT_THAT(toml("\ncommand = ['run', 'it']"), names(2, "not a list"));
  EXPECT_THAT(toml("\n[agent]\nmbit = 1"), names(2, "table"));
  EXPECT_THAT(toml(std::string_view("\xFF\xFEm\0b\0", 6)), HasSubstr("UTF-16"));
}

TEST_F(ConfigFiles, JsonMayHaveAByteOrderMarkAndATrailingComma) {
  EXPECT_EQ(json("\uFEFF{\"budgets\": [{\"name\": \"a\"}, {\"name\": \"b\"},]}\r\n"), "");
  EXPECT_EQ(rules.budgets_size(), 2);
}

TEST_F(ConfigFiles, AMistakeInJsonIsNamedWithItsLine) {
  EXPECT_THAT(json("{\"budgets\": []\n\n\"policies\": []}"), names(3, "policies"));
  EXPECT_THAT(json("{}\n{}"), names(2, "extra data"));
  EXPECT_THAT(json("{\"budgets\": [{\"max_moving\": 1,\n\"max_moving\": 9}]}"), names(2, "twice"));
  EXPECT_THAT(json("{\"budgets\": [{\"max_moving\": \"few\"}]}"), HasSubstr("max_moving"));
}

}  // namespace
}  // namespace ferry::config
