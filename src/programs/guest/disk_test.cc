#include "programs/guest/disk.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace ferry::guest {
namespace {

constexpr uint64_t kBlocks = 1000;

class ADisk : public ::testing::Test {
 protected:
  ADisk() { FERRY_CHECK(::ftruncate(file.get(), kBlocks * kPageBytes) == 0); }

  bool lists(const std::string& migration, uint64_t round, uint64_t from = 0) {
    wire::GuestCommand::ListDisks command;
    command.set_migration(migration);
    command.set_round(round);
    command.set_from(from);
    return disk.list(command, false).has_value();
  }

  const Fd file{::memfd_create("disk", MFD_CLOEXEC)};
  Disk disk{file.get(), kBlocks};
  const Workload workload;
};

TEST_F(ADisk, IsWrongOnlyIfAWriteThatWasSavedIsMissing) {
  ASSERT_TRUE(disk.fill(workload));
  EXPECT_EQ(count_bad_blocks(file.get(), workload, kBlocks, 0).value(), 0U);
  EXPECT_EQ(count_bad_blocks(file.get(), workload, kBlocks, 0, 50).value(), 0U);
  EXPECT_GT(count_bad_blocks(file.get(), workload, kBlocks, 50).value(), 30U);

  ASSERT_EQ(::pwrite(file.get(), "torn", 4, 7 * kPageBytes + 100), 4);
  EXPECT_EQ(count_bad_blocks(file.get(), workload, kBlocks, 0, 50).value(), 1U);
}

TEST_F(ADisk, ListsNoRoundForWhichItMayHaveMissedWrites) {
  EXPECT_FALSE(lists("m", 0, 5));
  EXPECT_FALSE(lists("m", 1));
  EXPECT_TRUE(lists("m", 0));
  EXPECT_TRUE(lists("m", 0, 5));
  EXPECT_FALSE(lists("m", 2));
  EXPECT_FALSE(lists("m", 1, 5));
  EXPECT_TRUE(lists("m", 1));
  EXPECT_TRUE(lists("m", 1));
  EXPECT_FALSE(lists("m", 0));
  EXPECT_FALSE(lists("next", 1));
  EXPECT_TRUE(lists("next", 0));
  EXPECT_FALSE(lists("m", 1));
}

}  // namespace
}  // namespace ferry::guest
