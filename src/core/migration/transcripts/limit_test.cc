// A guest whose owner has said that it is never split, or may lose only so long.
#include <gmock/gmock.h>

#include "core/migration/transcripts/transcript.h"

namespace ferry::migration {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kBusyPages = 8192;

wire::Orders::Migrate limited_order(bool never_split, uint32_t max_lost_ms) {
  wire::Orders::Migrate order = Pair::order_for(kBusyPages, wire::HYBRID);
  order.mutable_spec()->set_whole_handover_ms(100);
  order.mutable_spec()->set_never_split(never_split);
  order.mutable_spec()->set_max_lost_ms(max_lost_ms);
  return order;
}

// The guest writes so many pages before each Ready. At 80 µs a page, all of its memory takes
// over half a second.
void run_with_writes(Pair& pair, uint64_t pages, Duration page_time = 80us) {
  const auto is_timed = [](const Packet& packet) {
    return packet.message.has_ready() || !packet.pages.empty();
  };
  for (; pair.run_until(is_timed); pair.deliver()) {
    if (!pair.packets.front().pages.empty()) {
      pair.now += page_time * static_cast<int>(pair.packets.front().pages.size());
    } else if (pair.runs_on_source) {
      for (uint64_t page = 0; page < pages; ++page) pair.touch(page, 201);
    }
  }
  EXPECT_FALSE(pair.ran_on_both);
  EXPECT_FALSE(pair.saw_a_wrong_page);
}

void expect_it_stayed(const Pair& pair, const std::string& why) {
  ASSERT_TRUE(pair.source_outcome);
  EXPECT_EQ(pair.source_outcome->result(), wire::Outcome::ABORTED);
  EXPECT_EQ(pair.source_outcome->cause(), wire::OVER_LIMIT);
  EXPECT_THAT(pair.source_outcome->reason(), HasSubstr(why));
  EXPECT_TRUE(pair.runs_on_source);
  EXPECT_EQ(pair.loaded_state, "");
}

void expect_it_moved(const Pair& pair, bool whole) {
  ASSERT_TRUE(pair.destination_outcome);
  EXPECT_EQ(pair.destination_outcome->result(), wire::Outcome::COMPLETED);
  EXPECT_EQ(pair.destination_outcome->last_report().whole(), whole);
  EXPECT_TRUE(pair.destination_has_it_all());
}

TEST(Limits, AGuestThatIsNeverSplitGoesWholeIfItIsCalm) {
  Pair pair(limited_order(true, 0));
  run_with_writes(pair, 3, /*page_time=*/0us);
  expect_it_moved(pair, /*whole=*/true);
}

TEST(Limits, AndStaysIfItOutrunsItsLinkEvenInAnUrgentJob) {
  Pair pair(limited_order(true, 0));
  pair.source->hand_over_by(Time::max(), /*is_urgent=*/true);
  run_with_writes(pair, kBusyPages);
  expect_it_stayed(pair, "would take");
}

TEST(Limits, AndStaysIfItsLastPagesAreLateEachTime) {
  Pair pair(limited_order(true, 0));
  const Time began = pair.now;
  int stops = 0;
  while (!pair.source_outcome && pair.run_until(is(Message::kReady))) {
    pair.touch(3, 201);
    if (!pair.run_until(is(Message::kResidue))) break;
    ++stops;
    pair.wait(150ms);
    EXPECT_TRUE(pair.runs_on_source);
    pair.deliver();
  }
  EXPECT_EQ(stops, 3);
  EXPECT_GE(pair.now - began, 9s);
  expect_it_stayed(pair, "late");
}

TEST(Limits, StopsThatOutagesSpoilDoNotCountAgainstIt) {
  Pair pair(limited_order(true, 100));
  for (int outage = 0; outage < 5; ++outage) {
    ASSERT_TRUE(pair.run_until(is(Message::kResidue)));
    pair.loses = [](const Packet&) { return true; };
    pair.packets.clear();
    pair.wait(8s);
    EXPECT_TRUE(pair.runs_on_source);
    pair.touch(3, 201);
    pair.loses = [](const Packet&) { return false; };
  }
  pair.run();
  expect_it_moved(pair, /*whole=*/true);
}

// Each mishap comes once, before each packet in turn. The guest writes a page all the time.
TEST(Limits, AGuestThatIsNeverSplitLacksNoPageWhateverFailsWhen) {
  const std::function<void(Pair&)> mishaps[] = {
      [](Pair& pair) { pair.restart(SOURCE); }, [](Pair& pair) { pair.restart(DESTINATION); },
      [](Pair& pair) { pair.wait(150ms); }, [](Pair& pair) { pair.wait(3s); }};
  wire::Orders::Migrate order = limited_order(true, 0);
  order.mutable_spec()->mutable_vm()->set_pages(64);
  for (const auto& mishap : mishaps) {
    for (int step = 0, left = -1; left < 0; ++step) {
      Pair pair(order);
      for (left = step; pair.run_until([](const Packet&) { return true; }); pair.deliver()) {
        if (pair.runs_on_destination) {
          ASSERT_TRUE(pair.destination_has_it_all()) << step;
        } else if (pair.runs_on_source) {
          pair.touch(3, 201 + left % 2);
        }
        if (left-- == 0) mishap(pair);
        if (!pair.run_until([](const Packet&) { return true; })) break;
      }
      SCOPED_TRACE(step);
      expect_it_moved(pair, /*whole=*/true);
    }
  }
}

TEST(Limits, AGuestIsSplitOnlyIfItsRestTakesNoLongerThanItMayLose) {
  Pair lenient(limited_order(false, 5000));
  run_with_writes(lenient, kBusyPages);
  expect_it_moved(lenient, /*whole=*/false);

  Pair strict(limited_order(false, 100));
  run_with_writes(strict, kBusyPages);
  expect_it_stayed(strict, "would take");
}

}  // namespace
}  // namespace ferry::migration
