#include "programs/qemu/writes/migration_settings.h"

#include <gmock/gmock.h>

#include "programs/qemu/writes/testing_qemu.h"

namespace ferry::qemu {
namespace {

using testing::HasSubstr;

TEST(MigrationSettings, NoLogIsUsedThatIsKnownToLeaveWritesOut) {
  TestingQemu qemu;
  const auto kind = [&](const char* arguments = "") {
    return find_log_kind(qemu.monitor, arguments).value();
  };
  qemu.has_kvm = false;
  EXPECT_EQ(kind(), LogKind::kAcknowledged);
  EXPECT_THAT(why_unusable(kind("-device virtio-balloon,free-page-hint=on")), HasSubstr("hinting"));
  qemu.major = 7;
  EXPECT_THAT(why_unusable(kind()), HasSubstr("misses writes"));
  EXPECT_FALSE(set_up_log(qemu.monitor, kind()));
  EXPECT_FALSE(set_up_log(qemu.monitor, LogKind::kUnknown));
  qemu.has_kvm = true;
  EXPECT_EQ(kind(), LogKind::kBallasted);
}

TEST(MigrationSettings, TheEmulatorOfQemu10IsTrustedOnlyWithOneBlockOfRamThatComesFirst) {
  const auto kind = [](bool has_kvm, const auto& change) {
    TestingQemu qemu;
    qemu.has_kvm = has_kvm;
    change(qemu);
    return find_log_kind(qemu.monitor, "").value();
  };
  const auto add_a_node = [](TestingQemu& qemu) { qemu.backends.emplace_back("node1"); };
  EXPECT_THAT(why_unusable(kind(true, [](TestingQemu&) {})), HasSubstr("may end the VM"));
  EXPECT_EQ(kind(false, add_a_node), LogKind::kLosesWrites);
  for (const char* block : {"pc.ram 4 KiB 0x40000 0x2000000", "vga.vram 4 KiB 0x0 0x4000000"}) {
    EXPECT_EQ(kind(false, [&](TestingQemu& qemu) { qemu.largest_block = block; }),
              LogKind::kLosesWrites);
  }
}

TEST(MigrationSettings, ALogRunsWithoutTheCapabilitiesThatWereLeftOnAndThenPutsAllBack) {
  for (const LogKind kind : {LogKind::kAcknowledged, LogKind::kBallasted}) {
    TestingQemu qemu;
    qemu.capabilities["xbzrle"] = qemu.capabilities["auto-converge"] = true;
    const auto before = std::pair(qemu.capabilities, qemu.parameters);
    const MigrationSettings own = MigrationSettings::read(qemu.monitor).value();
    ASSERT_TRUE(set_up_log(qemu.monitor, kind));
    EXPECT_EQ(qemu.capabilities["xbzrle"], false);
    EXPECT_EQ(qemu.capabilities["auto-converge"], false);
    EXPECT_EQ(qemu.capabilities["events"], true);
    EXPECT_EQ(qemu.capabilities["switchover-ack"], kind == LogKind::kAcknowledged);
    EXPECT_EQ(qemu.has_ballast, kind == LogKind::kBallasted);
    ASSERT_TRUE(set_pace(qemu.monitor, Pace::kResting));
    ASSERT_TRUE(!qemu.has_ballast || lift_ballast(qemu.monitor));

    for (int times = 0; times < 2; ++times) ASSERT_TRUE(own.restore(qemu.monitor));
    EXPECT_TRUE(items_at(Json(qemu.parameters), "/block-bitmap-mapping").empty());
    qemu.parameters.erase("block-bitmap-mapping");
    EXPECT_EQ(std::pair(qemu.capabilities, qemu.parameters), before);
    EXPECT_FALSE(qemu.has_ballast);
  }
}

TEST(MigrationSettings, ALimitThatTheOperatorSetsMeanwhileStays) {
  TestingQemu qemu;
  const MigrationSettings own = MigrationSettings::read(qemu.monitor).value();
  ASSERT_TRUE(set_up_log(qemu.monitor, LogKind::kBallasted));
  EXPECT_TRUE(check_ballast_holds(qemu.monitor));
  qemu.parameters["downtime-limit"] = 700;
  EXPECT_FALSE(check_ballast_holds(qemu.monitor));
  ASSERT_TRUE(own.restore(qemu.monitor));
  EXPECT_EQ(qemu.parameters["downtime-limit"], 700);
  EXPECT_EQ(qemu.parameters["max-bandwidth"], 1000);
}

TEST(MigrationSettings, NothingIsChangedUnderSomebodyElsesMigration) {
  TestingQemu qemu;
  const auto before = qemu.parameters;
  qemu.migration["status"] = "active";
  EXPECT_FALSE(set_up_log(qemu.monitor, LogKind::kAcknowledged));
  EXPECT_EQ(qemu.parameters, before);
}

TEST(MigrationSettings, AModeThatWouldStopTheVmIsRefused) {
  TestingQemu qemu;
  qemu.parameters["mode"] = "cpr-reboot";
  EXPECT_FALSE(MigrationSettings::read(qemu.monitor));
}

}  // namespace
}  // namespace ferry::qemu
