#include "io/memory/foreign_ram.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/units.h"

namespace ferry::memory {
namespace {

// This process stands for QEMU. Its image is a page of sevens, a page of padding, a page of zeros
// and a page whose last byte is 9.
class ForeignRamTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array ends{-1, -1};
    ASSERT_EQ(::pipe(ends.data()), 0);
    hold = Fd(ends[0]);
    dump = Fd(ends[1]);
    ASSERT_EQ(::write(dump.get(), "x", 1), 1);
    second.back() = std::byte{9};
    const auto pid = static_cast<uint64_t>(::getpid());
    layout = {pid, start_time_of(pid), static_cast<uint64_t>(hold.get()), inode_of(hold)};
    layout.parts[0] = {reinterpret_cast<uint64_t>(first.data()), first.size()};
    layout.parts[1] = {0, kPageBytes};
    layout.parts[2] = {reinterpret_cast<uint64_t>(second.data()), second.size()};
  }

  ForeignRam open() const {
    const Fd image(::memfd_create("image", MFD_CLOEXEC));
    EXPECT_GT(::write(image.get(), &layout, sizeof layout), 0);
    return ForeignRam::open(image.get()).value();
  }

  std::vector<std::byte> first = std::vector(kPageBytes, std::byte{7});
  std::vector<std::byte> second = std::vector<std::byte>(2 * kPageBytes);
  std::vector<std::byte> read = std::vector(4 * kPageBytes, std::byte{1});
  Fd hold;
  Fd dump;
  ForeignLayout layout{};
};

TEST_F(ForeignRamTest, ReadsAcrossItsParts) {
  const ForeignRam ram = open();
  ASSERT_TRUE(ram.read({{0, 4}}, read));
  first.resize(2 * kPageBytes);
  first.insert(first.end(), second.begin(), second.end());
  EXPECT_EQ(read, first);
  EXPECT_EQ(ram.zeros_end(PageIndex(1)), 3);
  EXPECT_EQ(ram.zeros_end(PageIndex(3)), 3);
}

TEST_F(ForeignRamTest, GivesProvisionalReadingsWhileTheVmRunsButNotOnceItsQemuIsGone) {
  constexpr auto kProvisional = ForeignRam::Reading::kProvisional;
  dump = Fd();
  EXPECT_TRUE(open().read({{0, 4}}, read, kProvisional));
  EXPECT_EQ(read.back(), std::byte{9});
  EXPECT_EQ(open().zeros_end(PageIndex(2), kProvisional), 3);
  ++layout.started;  // another process has its id
  EXPECT_FALSE(open().read({{0, 4}}, read, kProvisional));
  EXPECT_EQ(open().zeros_end(PageIndex(2), kProvisional), 2);
}

TEST_F(ForeignRamTest, VouchesForNothingOnceTheHoldHasEnded) {
  const ForeignRam ram = open();
  EXPECT_FALSE(ram.may_have_run());
  dump = Fd();
  EXPECT_TRUE(ram.may_have_run());
  EXPECT_FALSE(ram.read({{0, 4}}, read));
  EXPECT_EQ(ram.zeros_end(PageIndex(2)), 2);
}

TEST_F(ForeignRamTest, TakesNoOtherProcessWithThatIdForItsQemu) {
  ++layout.started;
  const ForeignRam ram = open();
  ram.kill();
  EXPECT_TRUE(ram.is_gone());
  EXPECT_FALSE(ram.may_have_run());
  EXPECT_FALSE(ram.read({{0, 4}}, read));
}

}  // namespace
}  // namespace ferry::memory
