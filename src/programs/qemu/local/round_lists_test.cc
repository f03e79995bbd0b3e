#include "programs/qemu/local/round_lists.h"

#include <gtest/gtest.h>

#include "wire/packet.h"

namespace ferry::qemu {
namespace {

using migration::PageRanges;

constexpr uint64_t kBlocks = uint64_t{1} << 39;

PageRanges ranges_in(const wire::GuestStatus::DiskList& list) {
  return migration::decode_ranges(list.written(), kBlocks).value();
}

TEST(RoundLists, JoinWhatWasFoundTwiceAndListItFromAnyBlock) {
  RoundLists rounds(kBlocks);
  rounds.add({{1, 5}, {9, 10}});
  rounds.add({{3, 7}, {20, 21}});
  EXPECT_TRUE(ranges_in(rounds.list(0, false)).empty());
  rounds.close();
  EXPECT_TRUE(rounds.is_closed(1) && rounds.is_open(2));
  EXPECT_EQ(ranges_in(rounds.list(0, false)), (PageRanges{{1, 7}, {9, 10}, {20, 21}}));
  EXPECT_EQ(ranges_in(rounds.list(6, false)), (PageRanges{{6, 7}, {9, 10}, {20, 21}}));
  EXPECT_EQ(ranges_in(rounds.list(10, false)), (PageRanges{{20, 21}}));
  EXPECT_EQ(rounds.list(10, false).to(), kBlocks);
}

TEST(RoundLists, ComeInPartsThatFitAPacketAndLeaveNothingOut) {
  RoundLists rounds(kBlocks);
  PageRanges written;
  for (uint64_t at = 0; written.size() < 5000; at += 1 << 26) {
    written.push_back({at, at + (1 << 25)});
  }
  rounds.add(written);
  rounds.close();
  PageRanges listed;
  for (uint64_t from = 0; from < kBlocks;) {
    const wire::GuestStatus::DiskList part = rounds.list(from, false);
    ASSERT_LT(part.ByteSizeLong(), wire::kMaxPacketBytes - kKiB);
    ASSERT_GT(part.to(), from);
    for (const migration::PageRange& range : ranges_in(part)) listed.push_back(range);
    from = part.to();
  }
  EXPECT_EQ(listed, written);
}

TEST(RoundLists, CallARoundTheLastOnlyIfItWasClosedInThePresentStop) {
  RoundLists rounds(kBlocks);
  rounds.close();
  rounds.add({{4, 5}});
  rounds.on_stop();
  EXPECT_FALSE(rounds.list(0, /*is_held=*/true).is_last());
  rounds.close();
  EXPECT_TRUE(rounds.list(0, /*is_held=*/true).is_last());
  EXPECT_FALSE(rounds.list(0, /*is_held=*/false).is_last());
  rounds.add({{8, 9}});
  rounds.on_stop();
  EXPECT_FALSE(rounds.list(0, /*is_held=*/true).is_last());
}

}  // namespace
}  // namespace ferry::qemu
