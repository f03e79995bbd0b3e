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

TEST_F(Passes, InAHurrySendAtMostHalfOfTheDataAgain) {
  pair.source->hand_over_by(Time::max(), /*is_urgent=*/true);
  end_pass_with(110);
  EXPECT_FALSE(has_stopped());
  end_pass_with(60);
  EXPECT_TRUE(has_stopped());
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(Passes, OneThatWasHinderedIsMadeAgainButNotForEver) {
  uint64_t passes = 0;
  for (; passes < 100 && !has_stopped(); ++passes) {
    ASSERT_TRUE(pair.run_until(is(Message::kFetch)));
    lose_the_channel();
    end_pass_with(200);
  }
  EXPECT_EQ(passes, 5);
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(Passes, InAHurryOneThatWasHinderedIsNotMadeAgain) {
  pair.source->hand_over_by(Time::max(), /*is_urgent=*/true);
  ASSERT_TRUE(pair.run_until(is(Message::kFetch)));
  lose_the_channel();
  end_pass_with(200);
  EXPECT_TRUE(has_stopped());
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(Passes, UrgencyEndsAPatientOneInItsMiddle) {
  for (int pass = 0; pass < 2; ++pass) {  // the second shows a rate at which the rest is not brief
    ASSERT_TRUE(pair.run_until(is(Message::kFetch)));
    lose_the_channel();
    end_pass_with(200);
  }
  ASSERT_TRUE(pair.run_until(is_copied_again));
  EXPECT_FALSE(has_stopped());
  pair.source->hand_over_by(Time::max(), /*is_urgent=*/true);
  pair.poll();
  EXPECT_TRUE(has_stopped());
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(Passes, EndWithNoStopIfTheWaitingGuestHasHung) {
  end_pass_with(80);
  pair.wait(200ms);
  pair.waiting_guest_says = GuestAnswer::Kind::kOverdue;
  EXPECT_THAT(rest(), Not(HasSubstr("guest stops")));
  ASSERT_TRUE(pair.source_outcome);
  EXPECT_EQ(pair.source_outcome->result(), wire::Outcome::ABORTED);
  EXPECT_THAT(pair.source_outcome->reason(), HasSubstr("has hung"));
}

TEST_F(Passes, GoOnThroughAPauseWhileTheHandoverIsHeld) {
  ASSERT_TRUE(pair.run_until(is(Message::kFetch)));
  pair.source->hold_handover(true);
  for (int pause = 0; pause < 4; ++pause) {
    lose_the_channel();
    pair.run(5s);
    pair.touch(7, 220 + pause);
    pair.take_transcript();
    pair.run(5s);
    EXPECT_THAT(pair.take_transcript(), HasSubstr(" again"));
    EXPECT_FALSE(has_stopped());
  }
  pair.source->hold_handover(false);
  pair.run(5s);
  EXPECT_TRUE(pair.destination_has_it_all());
}

// The guest writes all of its memory all the time.
class LeadersTurns : public Transcript {
 protected:
  using Order = wire::Orders::Migrate;
  static constexpr uint64_t kBusyPages = 8192;  // too many to be brief
  static constexpr Duration kPageTime = 200us;

  LeadersTurns() : Transcript(wire::HYBRID, kBusyPages) {}
  bool has_stopped() const { return !pair.runs_on_source; }

  // Returns the pages that were sent meanwhile.
  uint64_t run_under(Order::Precedence precedence, Duration time) {
    uint64_t pages = 0;
    pair.loses = [&](const Packet& packet) {
      pages += packet.pages.size();
      return false;
    };
    for (const Time end = pair.now + time; pair.now < end && !has_stopped();) {
      pair.source->set_precedence(precedence, pair.now);
      if (pair.now >= written_at_ + 50ms) write_all();
      pair.packets.empty() ? pair.wait(50ms) : deliver_slowly();
    }
    pair.loses = [](const Packet&) { return false; };
    return pages;
  }

 private:
  void write_all() {
    for (uint64_t page = 0; page < kBusyPages; ++page) pair.touch(page, 205);
    written_at_ = pair.now;
  }
  void deliver_slowly() {
    pair.now += 10us + kPageTime * static_cast<int>(pair.packets.front().pages.size());
    pair.deliver();
  }

  Time written_at_;
};

TEST_F(LeadersTurns, AGuestWhoseTurnItIsIsSplitWithinOnePass) {
  EXPECT_LT(run_under(Order::GOES, 20s), kBusyPages);
  EXPECT_TRUE(has_stopped());
}

TEST_F(LeadersTurns, AGuestIsNotSplitOutOfTurnButNeedsNoLeaderToGoOn) {
  EXPECT_GT(run_under(Order::AWAITS_SPLIT, 20s), 2 * kBusyPages);
  ASSERT_FALSE(has_stopped());
  EXPECT_THAT(rest(), HasSubstr("destination: completed"));
}

TEST_F(LeadersTurns, AMoveThatYieldsStillSendsAndSaysThatItWaits) {
  bool has_waited = false;
  uint64_t pages = 0;
  for (int second = 0; second < 20; ++second) {
    pages += run_under(Order::YIELDS, 1s);
    ASSERT_FALSE(has_stopped());
    has_waited |= pair.source->report(pair.now).waits_for_turn();
  }
  EXPECT_TRUE(has_waited);
  EXPECT_GT(pages, kBusyPages);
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

// A source's Precopy, in front of a destination that fetches ten pages at a time.
struct FirstPass {
  explicit FirstPass(Precopy::Pass pass) : pass(pass) { sync(); }

  Precopy::Step sync() {
    const Precopy::Step step = precopy.next(pass);
    if (step == Precopy::Step::kSync) precopy.on_synced({});
    return step;
  }

  Precopy::Step copy_ten(uint64_t undone) {
    wire::Fetch fetch;
    wire::Pages answer;
    fetch.set_kind(wire::Fetch::PROVISIONAL);
    encode_ranges(PageRanges{{page, page + 5}, {page + 5, page + 10}}, *fetch.mutable_ranges());
    EXPECT_TRUE(server.answer(fetch, answer));
    memory.dirty.insert({page, page + undone});
    precopy.on_pages_wanted(page += 10);
    return sync();
  }

  Precopy::Pass pass;
  uint64_t page = 0;
  testing::ModelMemory memory{kPages};
  PageServer server{memory, PageSet(kPages)};
  Precopy precopy{server, memory, /*least_step_pages=*/5};
};

// Whether it hands over within 80 pages, if the guest undoes this share of the copies.
bool ends_early(uint64_t undone_of_ten, Precopy::Pass pass, bool hindered = false) {
  FirstPass first(pass);
  while (first.page < 80) {
    if (hindered) first.precopy.on_hindered();
    if (first.copy_ten(undone_of_ten) == Precopy::Step::kHandOver) return true;
  }
  return false;
}

TEST(Precopy, AGuestThatOutwritesTheLinkIsHandedOverEarlyIfThereIsRoom) {
  EXPECT_TRUE(ends_early(8, Precopy::Pass::kMayEndEarly));
  EXPECT_FALSE(ends_early(8, Precopy::Pass::kUnderWay));
  EXPECT_FALSE(ends_early(2, Precopy::Pass::kMayEndEarly));
  EXPECT_FALSE(ends_early(8, Precopy::Pass::kMayEndEarly, /*hindered=*/true));
}

// Every pass is hindered, and leaves the same rest. No time passes, so only the bound can end them.
uint64_t count_hindered_passes(uint64_t rest) {
  FirstPass move(Precopy::Pass::kUnderWay);
  move.pass = Precopy::Pass::kDone;
  wire::Fetch fetch;
  fetch.set_kind(wire::Fetch::PROVISIONAL);
  encode_ranges(PageRanges{{0, rest}}, *fetch.mutable_ranges());
  wire::Pages answer;
  EXPECT_TRUE(move.server.answer(fetch, answer));
  move.memory.dirty.insert({0, rest});
  for (uint64_t passes = 1; passes < 1000; ++passes) {
    move.precopy.on_hindered();
    EXPECT_EQ(move.sync(), Precopy::Step::kSync);
    if (move.sync() == Precopy::Step::kHandOver) return passes;
  }
  return 0;
}

TEST(Precopy, MakesAsManyHinderedPassesAsFitInEightTimesTheData) {
  EXPECT_EQ(count_hindered_passes(60), 1 + 8 * kPages / 60);
  EXPECT_EQ(count_hindered_passes(37), 1 + 8 * kPages / 37);  // which is exactly eight times
}

TEST(Precopy, ProtectsOnlyWhatIsAboutToBeCopied) {
  FirstPass first(Precopy::Pass::kMayEndEarly);
  while (first.page < kPages / 2) {
    EXPECT_GT(first.precopy.protected_to(), first.page);
    EXPECT_LE(first.precopy.protected_to(), first.page + kPages / 8);
    first.copy_ten(0);
    EXPECT_EQ(first.sync(), Precopy::Step::kWait);
  }
}

}  // namespace
}  // namespace ferry::migration
