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

// The guest writes 111 pages a second, all over its memory, so 100 of them hit 900 good copies. The
// first pass takes 2 s.
TEST(MoveMeter, AllowsForTheWritesThatTheFirstPassCannotSee) {
  MoveMeter meter(1000);
  meter.on_counted({}, kStart);
  meter.on_counted({.copied = 1000, .clean = 900, .made = 1000}, kStart + 2s);
  EXPECT_EQ(read(meter, 2s).written_pages_per_s(), 111);
  meter.on_another_pass();
  meter.on_counted({.copied = 1000, .clean = 900, .made = 1000}, kStart + 2500ms);
  meter.on_counted({.copied = 1000, .clean = 900, .made = 1100}, kStart + 3s);
  EXPECT_EQ(read(meter, 3s).written_pages_per_s(), 111);
  EXPECT_EQ(read(meter, 3s).passes(), 2);
}

TEST(MoveMeter, DoesNotCountWhatWasWrittenBeforeItsAgentRestarted) {
  MoveMeter meter(1000);
  meter.on_counted({.copied = 1000, .clean = 0, .made = 1000}, kStart);
  meter.on_counted({.copied = 1000, .clean = 990, .made = 2000}, kStart + 1s);
  EXPECT_EQ(read(meter, 1s).written_pages_per_s(), 17);  // about half of the copies were good
}

// A guest that writes evenly, and its move. Each step is a sixteenth of the first pass.
class EvenWriter {
 public:
  static constexpr double kImagePages = 128'000;
  static constexpr double kLinkPagesPerS = 32'000;

  explicit EvenWriter(double pages_per_s) : pages_per_s_(pages_per_s) {
    meter_.on_counted({}, kStart);
  }

  void copy(int steps) {
    for (int step = 0; step < steps; ++step) {
      pass(250ms, /*is_copying=*/true);
      meter_.on_counted({.copied = static_cast<uint64_t>(std::min(made_, kImagePages)),
                         .clean = static_cast<uint64_t>(clean_),
                         .made = static_cast<uint64_t>(made_)},
                        kStart + elapsed_);
    }
  }
  void stand(Duration time) { pass(time, /*is_copying=*/false); }
  double share_shown() const {
    return static_cast<double>(read(meter_, elapsed_).written_pages_per_s()) / pages_per_s_;
  }

 private:
  void pass(Duration time, bool is_copying) {
    meter_.set_copying(is_copying, kStart + elapsed_);
    const double copied = is_copying ? kLinkPagesPerS / 1000 : 0;
    for (const Duration end = elapsed_ + time; elapsed_ < end; elapsed_ += 1ms) {
      made_ += copied;
      clean_ += copied - clean_ * pages_per_s_ / 1000 / kImagePages;
    }
  }

  const double pages_per_s_;
  MoveMeter meter_{static_cast<uint64_t>(kImagePages)};
  Duration elapsed_{};
  double made_ = 0;
  double clean_ = 0;
};

TEST(MoveMeter, ShowsABusyGuestsRateThoughManyCopiesAreStaleAlready) {
  for (const double share_of_link : {0.2, 1.0, 3.0}) {
    EvenWriter guest(share_of_link * EvenWriter::kLinkPagesPerS);
    for (int quarter = 0; quarter < 4; ++quarter) {
      guest.copy(4);
      EXPECT_NEAR(guest.share_shown(), 1, 0.03) << share_of_link;
    }
  }
}

TEST(MoveMeter, OutagesDoNotMakeABusyGuestSeemCalm) {
  for (const Duration outage : {4s, 60s}) {
    EvenWriter guest(EvenWriter::kLinkPagesPerS);
    guest.copy(3);
    for (int flap = 0; flap < 4; ++flap) {
      guest.stand(outage);
      guest.copy(8);
      EXPECT_NEAR(guest.share_shown(), 1, 0.05) << outage / 1s;
    }
  }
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
