#include "core/migration/move_meter.h"

#include "core/migration/transcripts/transcript.h"

namespace ferry::migration {
namespace {

const Time kStart = Time() + 1h;

wire::MigrationReport read(const MoveMeter& meter, Duration after) {
  wire::MigrationReport report;
  meter.add_to(report, kStart + after);
  return report;
}

TEST(MoveMeter, TellsCopyingFromWaiting) {
  MoveMeter meter(1000);
  meter.set_copying(false, kStart);
  meter.set_copying(true, kStart + 5s);
  meter.set_copying(true, kStart + 6s);
  meter.set_copying(false, kStart + 7s);
  EXPECT_EQ(read(meter, 20s).copying_ms(), 2000);
  meter.set_copying(true, kStart + 20s);
  EXPECT_EQ(read(meter, 21s).copying_ms(), 3000);
}

TEST(MoveMeter, KnowsNoWritesAndNoPassWithoutAPrecopy) {
  MoveMeter meter(1000);
  meter.on_sent(10);
  EXPECT_EQ(read(meter, 1s).passes(), 0);
  EXPECT_FALSE(read(meter, 1s).has_written_pages_per_s());
}

// The guest writes 100 pages a second, all over its memory. The first pass takes 2 s.
TEST(MoveMeter, AllowsForTheWritesThatTheFirstPassCannotSee) {
  MoveMeter meter(1000);
  meter.on_counted({}, kStart);
  meter.on_counted({.copied = 1000, .clean = 900, .made = 1000}, kStart + 2s);
  EXPECT_EQ(read(meter, 2s).written_pages_per_s(), 100);
  meter.on_another_pass();
  meter.on_counted({.copied = 1000, .clean = 900, .made = 1000}, kStart + 2500ms);
  meter.on_counted({.copied = 1000, .clean = 900, .made = 1100}, kStart + 3s);
  EXPECT_EQ(read(meter, 3s).written_pages_per_s(), 100);
  EXPECT_EQ(read(meter, 3s).passes(), 2);
}

TEST(MoveMeter, DoesNotCountWhatWasWrittenBeforeItsAgentRestarted) {
  MoveMeter meter(1000);
  meter.on_counted({.copied = 1000, .clean = 0, .made = 1000}, kStart);
  meter.on_counted({.copied = 1000, .clean = 990, .made = 2000}, kStart + 1s);
  EXPECT_EQ(read(meter, 1s).written_pages_per_s(), 10);
}

TEST(MoveMeter, ASourceReportsEveryPageThatItHasSent) {
  Pair pair(Pair::order_for(kPages, wire::HYBRID));
  uint64_t pages = 0;
  pair.loses = [&](const Packet& packet) {
    pages += packet.pages.size();
    return false;
  };
  ASSERT_TRUE(pair.run_until(is(Message::kReady)));
  const uint64_t first_pass = pages;
  for (uint64_t page = 0; page < 40; ++page) pair.touch(page, 201);
  pair.run();
  ASSERT_TRUE(pair.source_outcome);
  const wire::MigrationReport& report = pair.source_outcome->last_report();
  EXPECT_EQ(report.pages_sent(), pages);
  EXPECT_GE(report.pages_sent(), first_pass + 40);
  EXPECT_GE(report.passes(), 1);
}

}  // namespace
}  // namespace ferry::migration
