#include "base/files.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

namespace ferry {
namespace {

// Linux also cuts short any write of 2 GiB, which a store's database can reach.
TEST(WriteFile, GoesOnAfterAShortWriteUntilItIsToldWhyNot) {
  const auto folder =
      std::filesystem::temp_directory_path() / ("write-file-" + std::to_string(::getpid()));
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit small{.rlim_cur = 10, .rlim_max = usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &small);
  const Result<> written = write_file(folder / "file", std::string(20, 'x'), Readers::kOwner);
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);
  EXPECT_TRUE(std::filesystem::is_empty(folder));
  std::filesystem::remove_all(folder);
  ASSERT_FALSE(written);
  EXPECT_THAT(written.error(), testing::HasSubstr(std::strerror(EFBIG)));
}

TEST(ReadFile, TakesOnlyAMissingFileForAbsent) {
  EXPECT_EQ(read_file_if_present("/proc/self/none").value(), std::nullopt);
  EXPECT_EQ(read_file_if_present("/dev/null").value(), "");
  EXPECT_FALSE(read_file_if_present("/proc/self").has_value());
}

}  // namespace
}  // namespace ferry
