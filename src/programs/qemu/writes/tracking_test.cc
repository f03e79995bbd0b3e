#include "programs/qemu/writes/tracking.h"

#include <gmock/gmock.h>

#include "programs/qemu/writes/loan_in_memory.h"
#include "programs/qemu/writes/testing_qemu.h"

namespace ferry::qemu {
namespace {

using testing::HasSubstr;

constexpr uint64_t kPages = 64;
constexpr uint64_t kAll = ~uint64_t{0};

// Its QEMU never lists a page.
class TrackingTest : public testing::Test {
 protected:
  Result<> track(uint64_t below) {
    wire::GuestCommand::Track command;
    command.set_on(true);
    command.set_may_be_repeated(true);
    command.set_below(below);
    return tracking.obey(command, {.check_fit = [] { return Result<>(); },
                                   .find_places = [this] { return places; }});
  }
  wire::GuestStatus status() const {
    wire::GuestStatus told;
    tracking.tell(told);
    return told;
  }
  // QEMU's migration fails once its stream is closed.
  void end_log() {
    qemu.migration["status"] = "failed";
    tracking.end_log();
  }
  bool has_logs_settings() { return qemu.capabilities["switchover-ack"] == true; }

  TestingQemu qemu;
  LogKind kind = LogKind::kAcknowledged;
  Result<BlockPlaces> places = BlockPlaces{{"ram", {0, kPages}}};
  Result<Tracking::IdleDomain> shown = Tracking::IdleDomain();
  memory::PageLog bits = memory::PageLog::create(kPages).value();
  uint64_t most_covers = 0;
  DiskCovers covers{qemu.monitor, most_covers, [] { return Result<>(); }};
  LoanInMemory loan{qemu.monitor};
  Tracking tracking{Tracking::Parts{.monitor = qemu.monitor,
                                    .kind = kind,
                                    .loan = loan,
                                    .covers = covers,
                                    .ask_libvirt = [this] { return shown; },
                                    .resume = [] { return Result<>(); },
                                    .page_log_fd = bits.fd(),
                                    .pages = kPages}};
};

TEST_F(TrackingTest, StartsNoLogAndCountsEveryPageAsWrittenUntilOneIsToBeProtected) {
  EXPECT_TRUE(track(0));
  EXPECT_TRUE(status().tracking());
  EXPECT_FALSE(status().not_yet());
  EXPECT_FALSE(qemu.stream);
  EXPECT_EQ(bits.dirty_word(0), kAll);
}

TEST_F(TrackingTest, AStopWithoutAWholeFirstPassEndsTheLogAndSetsEveryBit) {
  EXPECT_TRUE(track(kPages));
  EXPECT_TRUE(status().not_yet());
  bits.clear_dirty({0, kPages});
  qemu.migration["status"] = "failed";
  EXPECT_FALSE(tracking.hurry());
  tracking.collect_writes();
  EXPECT_EQ(bits.dirty_word(0), kAll);
}

TEST_F(TrackingTest, AHandoverGetsQemusOwnSettingsBackOnlyOnceTheLogHasEnded) {
  EXPECT_TRUE(track(kPages));
  EXPECT_TRUE(tracking.tidy_in_handover());
  EXPECT_TRUE(has_logs_settings());
  end_log();
  shown = fail("libvirt is busy with the domain");  // as it is with the handover's lock
  EXPECT_FALSE(tracking.tidy());
  EXPECT_TRUE(has_logs_settings());
  EXPECT_TRUE(tracking.tidy_in_handover());
  EXPECT_FALSE(has_logs_settings());
  EXPECT_TRUE(qemu.parameters["downtime-limit"] == 250);
  EXPECT_FALSE(loan.is_out());
}

TEST_F(TrackingTest, AJobOfLibvirtsPutsTheLogOffAndIsNoFailure) {
  shown = fail("libvirt is busy with the domain");
  for (int tries = 0; tries < 5; ++tries) EXPECT_TRUE(track(kPages));
  EXPECT_TRUE(status().not_yet());
  EXPECT_EQ(status().no_hybrid(), "");
  EXPECT_FALSE(has_logs_settings());
}

TEST_F(TrackingTest, AVmWhoseMemoryCannotBePlacedAsksForPostcopy) {
  places = fail("the guest has not mapped its memory");
  for (int tries = 0; tries < 3; ++tries) EXPECT_TRUE(track(kPages));
  EXPECT_THAT(status().no_hybrid(), HasSubstr("has not mapped"));
  EXPECT_FALSE(track(kPages));
  EXPECT_FALSE(loan.is_out());
}

}  // namespace
}  // namespace ferry::qemu
