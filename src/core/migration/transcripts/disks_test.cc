// A guest with a local disk. After every packet, promise 6 must hold if both hosts lost power.
#include <gmock/gmock.h>

#include <random>

#include "core/migration/transcripts/transcript.h"
#include "wire/proof.h"

namespace ferry::migration {
namespace {

using ::testing::HasSubstr;
using Kind = DiskJob::Kind;
using Mark = wire::DiskMark;

constexpr uint64_t kBlocks = 4 * kMostUnsyncedBlocks + 13;

wire::Orders::Migrate order_with_a_disk(wire::Mode mode, uint64_t blocks = kBlocks) {
  wire::Orders::Migrate order = Pair::order_for(kPages, mode);
  order.mutable_spec()->set_whole_handover_ms(100);
  wire::LocalDisks& disks = *order.mutable_spec()->mutable_vm()->mutable_disks();
  disks.set_pool("local");
  disks.add_blocks(blocks);
  return order;
}

auto destinations(Kind kind) {
  return [kind](wire::Role role, const DiskJob& job) {
    return role == DESTINATION && job.kind == kind;
  };
}

bool never(wire::Role, const DiskJob&) { return false; }

class Disks : public Transcript, public ::testing::WithParamInterface<wire::Mode> {
 protected:
  Disks() : Transcript(order_with_a_disk(GetParam())) {}

  // The guest writes a block before every 16th packet, for as long as it runs on its source.
  bool run_until(const std::function<bool()>& done, Duration limit = 30s) {
    const auto before_each = [&](const Packet&) {
      EXPECT_TRUE(disk.keeps_its_promise());
      if (done()) return true;
      if (pair.runs_on_source && random() % 16 == 0) disk.write(random() % kBlocks, random() % 5);
      return false;
    };
    return pair.run_until(before_each, limit) || done();
  }
  void run_to_the_end() {
    ASSERT_TRUE(run_until([&] { return pair.source_outcome && pair.destination_outcome; }));
  }
  void expect_arrival() {
    run_to_the_end();
    EXPECT_EQ(pair.source_record.phase, SourcePhase::kCompleted);
    EXPECT_EQ(disk.destination.mark, Mark::CURRENT);
    EXPECT_TRUE(disk.destination.saved == disk.truth);
    EXPECT_FALSE(pair.ran_on_both);
  }
  void expect_abort(const std::string& reason) {
    run_to_the_end();
    EXPECT_EQ(pair.source_record.phase, SourcePhase::kAborted);
    EXPECT_THAT(pair.source_outcome.value_or(wire::Outcome()).reason(), HasSubstr(reason));
    EXPECT_EQ(disk.destination.mark, Mark::ARRIVING);
    EXPECT_TRUE(pair.runs_on_source);
  }
  // The stop's round has a block, which can't be synced for now.
  void hang_in_the_stop() {
    pair.disks_delay = [&](wire::Role, const DiskJob& job) {
      return job.kind == Kind::kSync && !pair.runs_on_source;
    };
    ASSERT_TRUE(run_until([&] { return !pair.runs_on_source; }));
  }

  testing::ModelDisk& disk = *pair.disk;
  std::mt19937_64 random{std::random_device()()};
};

INSTANTIATE_TEST_SUITE_P(BothModes, Disks, ::testing::Values(wire::POSTCOPY, wire::HYBRID));

TEST_P(Disks, ArriveWholeWithTheirHolesAndLittleMoreThanTheirData) {
  const auto data = static_cast<uint64_t>(kBlocks - std::ranges::count(disk.truth, 0));
  expect_arrival();
  EXPECT_LT(disk.blocks_read, data + data / 20);
}

TEST_P(Disks, AreMarkedAsLeavingBeforeTheFirstStopAndNotDuringTheFirstRound) {
  ASSERT_TRUE(run_until([&] { return disk.noted.from() > kBlocks / 2; }));
  EXPECT_EQ(disk.source.mark, Mark::CURRENT);
  pair.disks_delay = [](wire::Role, const DiskJob& job) { return job.kind == Kind::kMark; };
  EXPECT_FALSE(run_until([&] { return !pair.runs_on_source; }, 3s));
  pair.disks_delay = never;
  expect_arrival();
}

TEST_P(Disks, AreNotSentAgainBeyondTheBoundAfterACutOrACrash) {
  const auto data = static_cast<uint64_t>(kBlocks - std::ranges::count(disk.truth, 0));
  pair.disks_delay = destinations(Kind::kSync);
  pair.run(2s);
  EXPECT_GT(disk.blocks_read, kMostUnsyncedBlocks / 2);
  EXPECT_LE(disk.blocks_read, kMostUnsyncedBlocks);
  pair.disks_delay = never;
  ASSERT_TRUE(pair.run_until([&](const Packet&) { return disk.noted.from() > kBlocks / 2; }));
  pair.restart(DESTINATION);
  pair.run();
  EXPECT_TRUE(disk.destination.saved == disk.truth);
  EXPECT_LE(disk.blocks_read, data + kMostUnsyncedBlocks);
}

TEST_P(Disks, ThatAreLateInTheStopPutTheHandoverOff) {
  hang_in_the_stop();
  ASSERT_TRUE(run_until([&] { return pair.runs_on_source; }, 2s));
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kOffered);
  pair.disks_delay = never;
  disk.write(7, 99);
  expect_arrival();
}

TEST_P(Disks, ThatAreLateInEveryStopAbortTheMove) {
  hang_in_the_stop();
  expect_abort("late in every stop");
}

TEST_P(Disks, ThatCannotBeWrittenOrSyncedRefuseTheGuest) {
  disk.fails = destinations(GetParam() == wire::HYBRID ? Kind::kWrite : Kind::kSync);
  expect_abort("the disk is full");
  EXPECT_EQ(disk.noted.from(), 0U);
}

TEST_P(Disks, AreMarkedAsCurrentBeforeTheGuestRuns) {
  pair.disks_delay = destinations(Kind::kMark);
  EXPECT_FALSE(run_until([&] { return pair.runs_on_destination; }, 3s));
  EXPECT_EQ(pair.source_record.phase, SourcePhase::kCommitted);
  pair.disks_delay = never;
  expect_arrival();
}

TEST_P(Disks, WithholdARefusalUntilTheirMarkIsErasedEvenThroughACrash) {
  disk.fails = destinations(Kind::kMark);
  EXPECT_FALSE(run_until([&] { return pair.source_outcome.has_value(); }, 5s));
  EXPECT_EQ(pair.destination_record.phase, DestinationPhase::kRefused);
  pair.restart(DESTINATION);
  EXPECT_FALSE(run_until([&] { return pair.runs_on_source; }, 5s));
  disk.fails = never;
  expect_abort("the disk is full");
}

TEST_P(Disks, ThatAreWrittenAsFastAsTheyAreCopiedAbortTheMoveWithoutAStop) {
  const auto write_and_wait = [&](const Packet& packet) {
    EXPECT_TRUE(pair.runs_on_source);
    if (packet.message.body_case() != Message::kDiskRound) return false;
    for (uint64_t block = 0; block < 1000; ++block) disk.write(block, 1);
    pair.now += 400ms;
    return false;
  };
  pair.run_until(write_and_wait);
  expect_abort("writes to its local disks as fast as they are copied");
}

TEST_P(Disks, AreNotSentToADestinationThatOverlooksThem) {
  for (Packet& packet : pair.packets) {
    if (packet.message.has_hello()) packet.message.mutable_hello()->clear_takes_disks();
  }
  expect_abort("can't take local disks");
  EXPECT_EQ(disk.blocks_read, 0U);
}

TEST_P(Disks, AreNotAwaitedFromASourceThatOverlooksThem) {
  skip_to(is(Message::kWelcome));
  pair.packets.front().message.mutable_welcome()->clear_sends_disks();
  expect_abort("can't send local disks");
}

TEST_P(Disks, LeaveTheProofWithTheirGuestForASourceThatLosesPowerTooSoon) {
  expect_arrival();
  EXPECT_TRUE(wire::opens(pair.destination_record.proofs(), pair.source_record.lock.view()));
}

TEST(DisksUnderALimit, StopTheirGuestForNoLongerThanItsOwnerAllows) {
  wire::Orders::Migrate order = order_with_a_disk(wire::HYBRID, 100);
  order.mutable_spec()->set_max_lost_ms(150);
  Pair pair(order);
  pair.disks_delay = [&](wire::Role, const DiskJob& job) {
    return job.kind == Kind::kSync && !pair.runs_on_source;
  };
  ASSERT_TRUE(pair.run_until([&](const Packet&) { return !pair.runs_on_source; }));
  const Time stopped_at = pair.now;
  ASSERT_TRUE(pair.run_until([&](const Packet&) { return pair.runs_on_source; }));
  EXPECT_LE(pair.now - stopped_at, 160ms);
  pair.run(30s);
  EXPECT_EQ(pair.source_outcome.value_or(wire::Outcome()).cause(), wire::OVER_LIMIT);
}

// Jobs end in any order, packets of different lanes overtake each other, and faults come at random.
TEST(DisksUnderFaults, LoseNoWrite) {
  constexpr uint64_t kSmall = 700;
  const uint64_t first_seed = std::random_device()();
  for (uint64_t seed = first_seed; seed < first_seed + 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Pair pair(order_with_a_disk(seed % 2 == 0 ? wire::HYBRID : wire::POSTCOPY, kSmall), 3);
    pair.disk->ranges_in_a_list = 3;
    pair.disks_delay = [&](wire::Role, const DiskJob&) { return random() % 3 != 0; };
    for (int step = 0; step < 3000 && pair.source && pair.destination; ++step) {
      if (pair.runs_on_source && random() % 8 == 0) {
        pair.disk->write(random() % kSmall, random() % 5);
      }
      const uint64_t draw = random() % (pair.runs_on_source ? 400 : 30);
      if (draw < 2) {
        pair.restart(draw == 0 ? SOURCE : DESTINATION);
      } else if (draw == 2) {
        pair.destination->on_lane_failed({pair.destination->epoch(), kUrgentLane}, "cut", pair.now);
        pair.poll();
      } else if (pair.packets.empty()) {
        pair.wait(10ms);
      } else {
        pair.now += 1us;
        pair.deliver(random() % pair.packets.size());
      }
      ASSERT_TRUE(pair.disk->keeps_its_promise()) << step;
    }
    pair.disks_delay = never;
    pair.run(60s);
    ASSERT_EQ(pair.source_record.phase, SourcePhase::kCompleted);
    ASSERT_TRUE(pair.disk->destination.saved == pair.disk->truth);
    ASSERT_FALSE(pair.ran_on_both);
  }
}

}  // namespace
}  // namespace ferry::migration
