#include "core/migration/precopy.h"

#include <gmock/gmock.h>

#include "core/migration/transcripts/transcript.h"

namespace ferry::migration {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

bool is_copied_again(const Packet& packet) { return packet.message.fetch().again(); }

class Passes : public Transcript {
 protected:
  Passes() : Transcript(wire::HYBRID) {}

  // The guest writes this many pages, just before the source hears that the pass is done.
  void end_pass_with(uint64_t dirty_pages) {
    ASSERT_TRUE(pair.run_until(is(Message::kReady)));
    ++value_;
    for (uint64_t page = 0; page < dirty_pages; ++page) pair.touch(page * 5 % kPages, value_);
    pair.deliver();
  }
  bool has_stopped() const { return !pair.runs_on_source; }

 private:
  uint8_t value_ = 210;
};

TEST_F(Passes, GoOnWhileTheyShrinkWhatIsLeft) {
  for (const uint64_t dirty_pages : {80, 40, 20}) {
    end_pass_with(dirty_pages);
    EXPECT_FALSE(has_stopped());
  }
  end_pass_with(19);
  EXPECT_TRUE(has_stopped());
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(Passes, SendAtMostHalfOfTheDataAgain) {
  end_pass_with(110);
  EXPECT_FALSE(has_stopped());
  end_pass_with(60);
  EXPECT_TRUE(has_stopped());
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

// The source has cleared the dirty bits for copies that never arrive.
TEST_F(Passes, ACopyThatIsLostLeavesNoOlderOneInItsPlace) {
  end_pass_with(80);
  skip_to(is_copied_again);
  pair.deliver();
  lose_the_channel();
  pair.restart(SOURCE);
  pair.restart(DESTINATION);
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(Passes, AFetchThatComesTwiceHidesNoWrite) {
  end_pass_with(80);
  skip_to(is_copied_again);
  const Packet fetch = pair.packets.front();
  pair.deliver();
  pair.touch(fetch.message.fetch().ranges(0), 250);
  pair.receive(fetch.lane, SOURCE, fetch.encode());
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST(Precopy, BeginsWhileMemoryIsReservedButHandsOverOnlyAfterwards) {
  Pair pair(Pair::order_for(kPages, wire::HYBRID), 1, /*is_reserved=*/false);
  pair.run(5s);
  EXPECT_GT(pair.destination_record.data_pages_arrived, 0);
  EXPECT_THAT(pair.take_transcript(), Not(HasSubstr("guest stops")));
  pair.destination->on_prepared();
  pair.run();
  EXPECT_TRUE(pair.destination_has_it_all());
}

// What the source advises after a few syncs, if the guest undoes this share of each pass.
Precopy::Step advice_for(uint64_t undone_of_ten, Precopy::Pass pass) {
  testing::ModelMemory memory(kPages);
  PageServer server(memory, PageSet(kPages));
  Precopy precopy(server, memory);
  Time now(1000s);
  Precopy::Step step = precopy.next(pass, now);
  for (uint64_t page = 0; page < 80 && step != Precopy::Step::kHandOver; page += 10) {
    precopy.on_synced();
    precopy.next(pass, now);
    wire::Fetch fetch;
    wire::Pages answer;
    fetch.set_kind(wire::Fetch::PROVISIONAL);
    encode_ranges(PageRanges{{page, page + 5}, {page + 5, page + 10}}, *fetch.mutable_ranges());
    EXPECT_TRUE(server.answer(fetch, answer));
    memory.dirty.insert({page, page + undone_of_ten});
    step = precopy.next(pass, now += 60ms);
  }
  return step;
}

TEST(Precopy, AGuestThatOutwritesTheLinkIsHandedOverEarlyIfThereIsRoom) {
  EXPECT_EQ(advice_for(8, Precopy::Pass::kMayEndEarly), Precopy::Step::kHandOver);
  EXPECT_EQ(advice_for(8, Precopy::Pass::kUnderWay), Precopy::Step::kSync);
  EXPECT_EQ(advice_for(2, Precopy::Pass::kMayEndEarly), Precopy::Step::kSync);
}

}  // namespace
}  // namespace ferry::migration
