#include "core/migration/digests.h"

#include <gmock/gmock.h>

#include "core/migration/precopy.h"
#include "core/migration/testing/pair.h"

namespace ferry::migration {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint64_t kImagePages = 4096;

// A page server with digests. A page's digest is its one byte.
class WithDigests : public ::testing::Test {
 protected:
  WithDigests() {
    std::ranges::fill(memory.pages, 1);
    server.keep_digests();
  }

  std::shared_ptr<SentDigests> ask(PageRange pages, bool again = false) {
    wire::Fetch fetch;
    wire::Pages answer;
    fetch.set_id(++fetches_);
    fetch.set_kind(wire::Fetch::PROVISIONAL);
    fetch.set_again(again);
    encode_ranges(PageRanges{pages}, *fetch.mutable_ranges());
    EXPECT_TRUE(server.answer(fetch, answer));
    return server.take_sent_digests();
  }
  static void leave(const std::shared_ptr<SentDigests>& frame, uint8_t value) {
    if (!frame) return;
    std::ranges::fill(frame->next(frame->all().size()), Digest{value});
    frame->add(frame->all().size());
  }
  void copy(PageRange pages, bool again = false) {
    leave(ask(pages, again), memory.pages[pages.begin]);
  }

  Precopy::Found compare(PageServer::Comparison comparison) {
    uint64_t stale = comparison.pages;
    for (Reading& reading : comparison.readings) {
      for (const PageRange& range : reading.data) {
        for (uint64_t page = range.begin; page < range.end; ++page) {
          reading.digests.push_back({memory.pages[page]});
        }
      }
      std::erase_if(reading.zeros, [&](PageRange range) { return memory.pages[range.begin] != 0; });
      stale -= server.clear_unchanged(reading);
    }
    return {comparison.pages * comparison.weight, stale * comparison.weight, comparison.weight};
  }
  PageRanges stale_after_a_sweep() {
    memory.dirty.insert({0, 4});
    compare(server.compare_dirty({{0, 4}}));
    return memory.dirty.present({0, 4});
  }

  testing::ModelMemory memory{kImagePages};
  PageServer server{memory, PageSet(kImagePages)};

 private:
  uint64_t fetches_ = 0;
};

TEST_F(WithDigests, OnlyThePagesThatDifferFromTheBytesSentAreStale) {
  memory.pages[3] = 0;
  copy({0, 2});
  leave(ask({2, 4}), 9);  // the guest wrote it as it left, and has undone that
  memory.pages[0] = 2;
  EXPECT_THAT(stale_after_a_sweep(), ElementsAre(PageRange{0, 1}, PageRange{2, 3}));
}

TEST_F(WithDigests, APageThatWasSentTwiceIsStaleUntilItsCopyIsDiscarded) {
  copy({0, 4});
  memory.pages[1] = 2;
  copy({1, 2});
  EXPECT_THAT(stale_after_a_sweep(), ElementsAre(PageRange{1, 2}));
  copy({1, 2}, /*again=*/true);
  EXPECT_THAT(stale_after_a_sweep(), IsEmpty());
}

TEST_F(WithDigests, ZerosThatRunOnOverAnOlderCopyDoNotVouchForIt) {
  copy({1, 4});
  memory.pages[0] = memory.pages[1] = 0;
  copy({0, 1});
  EXPECT_THAT(stale_after_a_sweep(), ElementsAre(PageRange{1, 2}));
}

TEST_F(WithDigests, AFrameOfAnOldChannelThatIsReadLateVouchesForNothing) {
  const std::shared_ptr<SentDigests> late = ask({0, 4});
  server.on_channel_closed();
  leave(ask({0, 4}, /*again=*/true), 2);
  leave(late, 1);
  EXPECT_THAT(stale_after_a_sweep(), ElementsAre(PageRange{0, 4}));
}

TEST_F(WithDigests, AnEarlierAgentsCopiesAreStale) {
  copy({0, 4});
  server.keep_digests();
  EXPECT_THAT(stale_after_a_sweep(), ElementsAre(PageRange{0, 4}));
}

class Sweeps : public WithDigests {
 protected:
  using Kind = Precopy::Sync::Kind;

  // Plays the guest and the destination until a pass begins or pre-copy ends.
  Precopy::Step run(Precopy::Pass pass = Precopy::Pass::kDone) {
    while (true) {
      const Precopy::Step step = precopy.next(pass, is_held);
      if (step == Precopy::Step::kMoreOfThePass) copy_stale();
      if (step == Precopy::Step::kMoreOfThePass) continue;
      if (step != Precopy::Step::kSync) return step;
      answer_sync();
    }
  }
  void answer_sync() {
    const auto [kind, pages] = precopy.sync();
    if (kind == Kind::kSweep) protected_pages += pages.size();
    if (kind != Kind::kSample) {
      for (const PageRange& run : is_protected.absent(pages)) memory.dirty.insert(run);
    }
    if (kind == Kind::kSweep) is_protected.insert(pages);
    precopy.on_synced(
        compare(kind == Kind::kSample ? server.compare_sample() : server.compare_dirty({pages})));
  }
  void write(PageRange pages) {
    for (uint64_t page = pages.begin; page < pages.end; ++page) ++memory.pages[page];
    is_protected.erase(pages);
  }
  // Up to the sync that follows the protecting sweep.
  void protect_all() {
    first_pass(64);
    while (protected_pages < kImagePages || memory.dirty.count(memory.dirty.all()) > 0) {
      const Precopy::Step step = precopy.next(Precopy::Pass::kDone);
      ASSERT_NE(step, Precopy::Step::kHandOver);
      if (step == Precopy::Step::kSync) answer_sync();
      if (step == Precopy::Step::kMoreOfThePass) copy_stale();
    }
  }
  void copy_stale() {
    for (const PageRange& run : memory.dirty.present({0, precopy.listable_to()})) {
      for (uint64_t page = run.begin; page < run.end; ++page, ++recopied_pages) {
        copy({page, page + 1}, /*again=*/true);
      }
    }
  }
  // The guest changes every so many pages as soon as they are copied.
  Precopy::Step first_pass(uint64_t stride) {
    Precopy::Step step = run(Precopy::Pass::kUnderWay);
    for (; copied_to < kImagePages && step == Precopy::Step::kWait; copied_to += 64) {
      copy({copied_to, copied_to + 64});
      for (uint64_t page = 0; page < 64; page += stride) ++memory.pages[copied_to + page];
      precopy.on_pages_wanted(copied_to + 64);
      step = run(Precopy::Pass::kMayEndEarly);
    }
    return step;
  }

  Precopy precopy{server, memory, /*least_step_pages=*/16};
  PageSet is_protected{kImagePages};
  bool is_held = false;
  uint64_t copied_to = 0;
  uint64_t protected_pages = 0;
  uint64_t recopied_pages = 0;
};

TEST_F(Sweeps, NothingIsProtectedUntilLittleIsLeftToCopy) {
  EXPECT_EQ(first_pass(8), Precopy::Step::kWait);
  EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
  EXPECT_EQ(protected_pages, 0);
  EXPECT_EQ(run(), Precopy::Step::kHandOver);
  EXPECT_EQ(recopied_pages, kImagePages / 8);
  EXPECT_EQ(protected_pages, kImagePages);
  EXPECT_EQ(precopy.dirty_pages(), 0);
}

TEST_F(Sweeps, AGuestThatOutwritesTheLinkIsStillHandedOverEarly) {
  EXPECT_EQ(first_pass(1), Precopy::Step::kHandOver);
  EXPECT_LT(copied_to, kImagePages / 3);
  EXPECT_GE(protected_pages, copied_to);
  EXPECT_EQ(recopied_pages, 0);
}

TEST_F(Sweeps, NothingIsProtectedWhileTheHandoverIsHeld) {
  first_pass(64);
  is_held = true;
  for (int pass = 0; pass < 6; ++pass) {
    write({0, pass % 3 == 0 ? 1000U : 1U});
    EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
  }
  EXPECT_GE(recopied_pages, 2000);
  EXPECT_EQ(protected_pages, 0);
  is_held = false;
  EXPECT_EQ(run(), Precopy::Step::kHandOver);
  EXPECT_EQ(protected_pages, kImagePages);
}

TEST_F(Sweeps, ALongPassProtectsAgainOnlyOnceItIsCopying) {
  protect_all();
  write({0, 100});
  EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
  EXPECT_EQ(run(Precopy::Pass::kMayEndEarly), Precopy::Step::kWait);
  EXPECT_EQ(protected_pages, kImagePages);
  copy({0, 1}, /*again=*/true);
  EXPECT_EQ(run(Precopy::Pass::kMayEndEarly), Precopy::Step::kWait);
  EXPECT_EQ(protected_pages, 2 * kImagePages);
}

TEST_F(Sweeps, WrittenPagesThatAreTooManyToCompareInTheStopAreProtectedBeforeIt) {
  protect_all();
  is_protected.erase({0, 1000});  // each was written with what it held already
  EXPECT_EQ(run(), Precopy::Step::kHandOver);
  EXPECT_TRUE(is_protected.is_full());
}

class LastPass : public Sweeps {
 protected:
  LastPass() {
    protect_all();
    for (int pass = 0; pass < 2; ++pass) {
      write({0, 20});
      EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
      copy_stale();
    }
  }
};

TEST_F(LastPass, TheStopFollowsItWithNoSync) {
  EXPECT_EQ(precopy.next(Precopy::Pass::kDone), Precopy::Step::kHandOver);
}

TEST_F(LastPass, OneThatWasHinderedIsJudgedAfresh) {
  precopy.on_hindered();
  write({0, 1000});
  EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
}

TEST_F(LastPass, AHoldStillHoldsTheHandover) {
  is_held = true;
  EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
}

TEST_F(Sweeps, AnOutrunnersLastSweepCopiesButDoesNotWaitForThat) {
  first_pass(8);
  write({0, 3000});
  uint64_t offers = 0;
  Precopy::Step step{};
  do {
    step = precopy.next(offers == 0 ? Precopy::Pass::kDone : Precopy::Pass::kMayEndEarly);
    if (step == Precopy::Step::kSync) answer_sync();
    if (step == Precopy::Step::kMoreOfThePass) ++offers;
  } while (step == Precopy::Step::kSync || step == Precopy::Step::kMoreOfThePass);
  EXPECT_EQ(step, Precopy::Step::kHandOver);
  EXPECT_EQ(offers, 1);
  EXPECT_EQ(protected_pages, kImagePages);
}

// The guest writes the same pages again during each sweep, or a part of them.
class LongSweeps : public Sweeps {
 protected:
  LongSweeps() { first_pass(kImagePages); }

  // Makes the sweep that is due, if there is one, and says whether another pass follows.
  bool goes_on_after(uint64_t rest) {
    Precopy::Step step = precopy.next(Precopy::Pass::kDone);
    for (; step != Precopy::Step::kSync || precopy.sync().kind != Kind::kSample;
         step = precopy.next(Precopy::Pass::kDone)) {
      if (step == Precopy::Step::kSync) {
        answer_sync();
      } else if (step == Precopy::Step::kMoreOfThePass) {
        copy_stale();
      } else {
        ADD_FAILURE() << "the pass has ended with no sample";
        return false;
      }
    }
    write({0, rest});
    answer_sync();
    step = precopy.next(Precopy::Pass::kDone);
    return step == Precopy::Step::kAnotherPass;
  }
};

TEST_F(LongSweeps, GoOnWhileTheyShrinkTheRest) {
  for (const uint64_t rest : {1600, 800, 400, 200}) EXPECT_TRUE(goes_on_after(rest)) << rest;
}

// The sweep has sent far less than the first pass did, but that is no gain of its own.
TEST_F(LongSweeps, EndWithOneThatHasNotShrunkIt) {
  EXPECT_TRUE(goes_on_after(1600));
  EXPECT_FALSE(goes_on_after(1680));
}

TEST_F(LongSweeps, DoNotBeginForAGuestThatWritesTwiceAsFastAsItsLink) {
  EXPECT_FALSE(goes_on_after(kImagePages * 57 / 100));
}

TEST_F(Sweeps, AProtectingOneThatLeavesMuchMoreThanItFoundIsTheLast) {
  protect_all();
  write({0, 400});
  EXPECT_EQ(run(), Precopy::Step::kHandOver);
}

// An outage has left every copy stale.
class ExcusedPass : public Sweeps {
 protected:
  // How many pages it copies before the handover, or the next pass.
  uint64_t copy_while(bool guest_undoes_them) {
    first_pass(8);
    precopy.on_hindered();
    write({0, kImagePages});
    EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
    uint64_t page = 0;
    while (page < kImagePages) {
      const bool is_done = page == precopy.listable_to();
      const auto step = precopy.next(is_done ? Precopy::Pass::kDone : Precopy::Pass::kMayEndEarly);
      if (step == Precopy::Step::kHandOver) break;
      if (step == Precopy::Step::kSync) answer_sync();
      if (step != Precopy::Step::kWait) continue;
      copy({page, page + 1}, /*again=*/true);
      if (guest_undoes_them) write({page, page + 1});
      ++page;
    }
    return page;
  }
};

// Each sweep sends all of the data, so exactly eight fit in the bound.
TEST_F(ExcusedPass, IsMadeAgainUntilTheSweepsHaveSentEightTimesTheData) {
  first_pass(8);
  int sweeps = 0;
  for (Precopy::Step step{}; step != Precopy::Step::kHandOver && sweeps < 100;) {
    precopy.on_hindered();
    step = precopy.next(Precopy::Pass::kDone);
    if (step == Precopy::Step::kAnotherPass) ++sweeps;
    if (step == Precopy::Step::kMoreOfThePass) copy_stale();
    if (step != Precopy::Step::kSync) continue;
    if (precopy.sync().kind == Kind::kSample) write({0, kImagePages});
    answer_sync();
  }
  EXPECT_EQ(sweeps, 8);
}

TEST_F(ExcusedPass, ProtectsNothing) {
  EXPECT_EQ(copy_while(/*guest_undoes_them=*/false), kImagePages);
  EXPECT_EQ(protected_pages, 0);
}

TEST_F(ExcusedPass, EndsAtOnceIfItsJobTurnsUrgent) {
  first_pass(8);
  precopy.on_hindered();
  write({0, kImagePages});
  EXPECT_EQ(run(), Precopy::Step::kAnotherPass);
  EXPECT_EQ(run(Precopy::Pass::kMayEndEarly), Precopy::Step::kWait);
  precopy.rule().hand_over_by(Time::max(), /*is_urgent=*/true);
  EXPECT_EQ(run(Precopy::Pass::kMayEndEarly), Precopy::Step::kHandOver);
  EXPECT_EQ(recopied_pages, 0);
  EXPECT_EQ(protected_pages, kImagePages);
}

TEST_F(ExcusedPass, EndsEarlyIfTheGuestOutwritesTheMendedLink) {
  EXPECT_LE(copy_while(/*guest_undoes_them=*/true), kImagePages / 4);
  EXPECT_EQ(protected_pages, kImagePages);
}

}  // namespace
}  // namespace ferry::migration
