// What DiskSender and DiskReceiver do only for a real VM's files.
#include <gmock/gmock.h>

#include "core/migration/disk_receiver.h"
#include "core/migration/disk_sender.h"
#include "wire/disks.h"

namespace ferry::migration {
namespace {

using Kind = DiskJob::Kind;
using ::testing::ElementsAre;

constexpr uint64_t kBlocks = 1 << 20;
constexpr uint64_t kBlocksInAFetch = 16;

// The two, with no channel between them. Each job ends at the next step, unless it is held.
class RealDisks : public ::testing::Test {
 protected:
  void step() {
    now += 1ms;
    DiskReceiver::Work theirs = receiver.poll(DiskReceiver::Goal::kCopy, true, now);
    if (theirs.position_to_tell) {
      ASSERT_TRUE(sender.on_synced(*theirs.position_to_tell, now));
    }
    for (DiskJob& job : theirs.jobs) finish_on_destination(job);
    if (const std::optional<wire::Fetch> fetch = receiver.next_fetch(1, kBlocksInAFetch)) {
      ASSERT_TRUE(sender.on_fetch(1, *fetch, now));
    }
    DiskSender::Work ours = sender.poll(conditions, now);
    if (ours.round_to_announce) {
      ASSERT_TRUE(receiver.on_round(*ours.round_to_announce, ours.calls_for_guest));
    }
    for (DiskJob& job : ours.jobs) finish_on_source(job);
    for (const DiskSender::Answer& answer : ours.answers) {
      ASSERT_TRUE(receiver.on_answer(answer.pages, answer.blocks));
    }
  }
  void run_for(Duration length) {
    for (const Time end = now + length; now < end && !HasFatalFailure();) step();
  }

  void finish_on_destination(DiskJob& job) {
    if (job.kind == Kind::kDigest) job.at.add_bases("theirs");
    if (job.kind == Kind::kPublish) published_in.push_back(receiver.position().round());
    if (job.kind == Kind::kSync && job.at.from() == 0) sizes.push_back(job.file_bytes.at(0));
    receiver.on_job(job, now);
  }
  void finish_on_source(DiskJob& job) {
    if (job.kind == Kind::kDigest && holds_digest) return;
    if (job.kind == Kind::kDigest) job.failure = base_differs ? "another file" : "";
    if (job.kind == Kind::kLimit) limits.push_back(job.bytes_per_s);
    if (job.kind == Kind::kList) {
      if (job.at.round() == 0) skipped.assign(job.at.bases().begin(), job.at.bases().end());
      now += time_to_list;
      const bool is_slowed = !limits.empty();
      job.data = {{0, is_slowed ? 1 : written_blocks}};
      job.to = kBlocks;
      job.file_bytes = {1000 + job.at.round()};
    }
    if (job.kind == Kind::kRead) {
      job.bytes = std::make_shared<std::vector<DiskBlock>>(count_pages(job.data));
    }
    sender.on_job(job);
  }

  DiskSender sender{kBlocks};
  DiskReceiver receiver{kBlocks, /*may_be_marked=*/false, /*has_a_base=*/true};
  DiskSender::Conditions conditions{
      .may_begin = true, .may_go_on = true, .longest_short_round = 20ms};
  Time now{1000s};

  uint64_t written_blocks = 1;  // in each round
  Duration time_to_list{};
  bool holds_digest = false;
  bool base_differs = false;
  std::vector<std::string> skipped;
  std::vector<uint64_t> published_in;
  std::vector<uint64_t> sizes;
  std::vector<uint64_t> limits;
};

TEST_F(RealDisks, LeaveABaseOutOnlyOnceItHasBeenCompared) {
  holds_digest = true;
  run_for(1s);
  EXPECT_TRUE(sizes.empty());
  EXPECT_TRUE(skipped.empty());
  EXPECT_FALSE(receiver.awaits_answers() || receiver.awaits_storage());
}

TEST_F(RealDisks, AreNotCopiedOverABaseThatDiffers) {
  base_differs = true;
  run_for(1s);
  EXPECT_EQ(sender.failure().cause, wire::HOSTS_DISAGREE);
  EXPECT_TRUE(sizes.empty());
}

TEST_F(RealDisks, EndEachRoundWithThatRoundsSizes) {
  run_for(200ms);
  EXPECT_THAT(skipped, ElementsAre("theirs"));
  ASSERT_GE(sizes.size(), 2U);
  EXPECT_EQ(sizes[0], 1000U);
  EXPECT_EQ(sizes[1], 1001U);
}

TEST_F(RealDisks, AreNearlyThereBeforeTheGuestStartsAndItsMemoryFollows) {
  receiver.on_guest_awaited();
  run_for(1s);
  EXPECT_THAT(published_in, ElementsAre(1U));
  EXPECT_FALSE(sender.has_converged());
  receiver.on_guest_up();
  run_for(100ms);
  EXPECT_TRUE(sender.has_converged());
}

TEST_F(RealDisks, AreNotCopiedForEverForAGuestThatNeverStarts) {
  conditions.rest = 1min;
  receiver.on_guest_awaited();
  for (int minute = 0; minute < 8; ++minute, now += 1min) run_for(20ms);
  EXPECT_EQ(sender.failure().cause, wire::START_SLOW);
}

TEST_F(RealDisks, ConvergeThoughQemuIsSlowToListEachRound) {
  conditions.lists_as_it_stops = true;
  written_blocks = 100;
  time_to_list = 1s;
  run_for(20s);
  EXPECT_TRUE(sender.has_converged());
  EXPECT_TRUE(sender.failure().empty());
}

TEST_F(RealDisks, SlowNoGuestUnlessItsOwnerAllowsIt) {
  conditions.lists_as_it_stops = true;
  written_blocks = 1000;
  run_for(2s);
  EXPECT_EQ(sender.failure().cause, wire::GUEST_UNMOVABLE);
  EXPECT_TRUE(limits.empty());
}

TEST_F(RealDisks, SlowAGuestOnlyOnceTheRoundsHaveStoppedShrinking) {
  conditions.may_slow_writes = true;
  written_blocks = 1000;
  while (sizes.size() < 2 && !HasFatalFailure()) step();
  EXPECT_TRUE(limits.empty());
  run_for(2s);
  EXPECT_TRUE(sender.has_converged());
  EXPECT_TRUE(sender.failure().empty());
  EXPECT_GT(sender.slowed_for(), 1s);
  EXPECT_LT(sender.slowed_for(), 2s + wire::kWriteLimitLease);
}

TEST(WriteLimit, IsRenewedOnlyWhileBlocksLeave) {
  WriteLimit limit;
  const Time start{1000s};
  limit.on_progress(start);
  EXPECT_FALSE(limit.poll(true, start));
  ASSERT_TRUE(limit.tighten(90 * kMiB, 1s));
  EXPECT_EQ(limit.bytes_per_s(), 30 * kMiB);
  int renewals = 0;
  for (Time now = start; now < start + 10s; now += 10ms) {
    if (!limit.poll(true, now)) continue;
    ++renewals;
    limit.on_answer(/*is_set=*/true);
  }
  EXPECT_EQ(renewals, 3);
  EXPECT_EQ(limit.slowed_for(), 500ms);
  EXPECT_EQ(limit.deadline(), Time::max());
}

TEST(WriteLimit, HasAFloor) {
  WriteLimit limit;
  int steps = 0;
  while (steps < 100 && limit.tighten(kGiB, 1s)) ++steps;
  EXPECT_LT(steps, 100);
  EXPECT_EQ(limit.bytes_per_s(), 256 * kKiB);
}

}  // namespace
}  // namespace ferry::migration
