// What ends a patch, on a whole Cell.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

using ::testing::HasSubstr;

// A roll of one host to the level "new", whose patch command has begun.
class PatchEnd : public ::testing::Test {
 protected:
  void SetUp() override {
    rig.reboots_safe_hosts = false;
    rig.submit("kind: rolling hosts: 'all' patch_level: 'new' patch_deadline_s: 100");
    begin_run();
  }

  void begin_run() {
    rig.run(5s);
    ASSERT_TRUE(rig.cell->confirm_patch(patch, rig.now));
  }

  void end_run(bool prints_word) { rig.cell->handle_patched(patch, "", rig.now, prints_word); }

  void write_level(const std::string& level) {
    host.self.set_level_has_changed(true);
    host.self.set_level_in_file(level);
  }

  void restart_agent() { host.self.set_patch_level("new"); }

  void reboot(const std::string& level = "new") {
    rig.hosts.power_off(host);
    rig.step();
    host.self.set_patch_level(level);
    rig.hosts.power_on(host);
  }

  bool opens() {
    rig.run(20s);
    return rig.host("r0h0").state() == api::in_service;
  }

  bool opens_after_another_run() {
    begin_run();
    end_run(/*prints_word=*/true);
    return opens();
  }

  void take_over_from_release_3() {
    rig.store.at("job/job").mutable_job()->clear_demands_word();
    take_over_from_release_4();
  }

  void take_over_from_release_4() {
    rig.store.at("job/job").mutable_job()->clear_demands_word_after_boot();
    rig.elect();
    begin_run();
  }

  Rig rig{1, 1, 2048, {.patch_command = true}};
  ModelHosts::Host& host = rig.hosts["r0h0"];
  Patch patch{.host = HostId("r0h0"), .job = JobId("job")};
};

TEST_F(PatchEnd, AnAgentsRestartDuringTheRunEndsNothing) {
  restart_agent();
  end_run(/*prints_word=*/false);
  EXPECT_FALSE(opens());
  EXPECT_THAT(rig.job().reason(), HasSubstr("must print 'ferry: no reboot is pending'"));
  reboot();
  EXPECT_TRUE(opens_after_another_run());
}

TEST_F(PatchEnd, ACrashIsNotTakenForTheRebootThatARunArranged) {
  end_run(/*prints_word=*/false);
  rig.run(30s);
  reboot();
  EXPECT_FALSE(opens());
  begin_run();
  end_run(/*prints_word=*/false);
  EXPECT_FALSE(opens());
  EXPECT_FALSE(rig.cell->confirm_patch(patch, rig.now));
  reboot();
  EXPECT_TRUE(opens_after_another_run());
  EXPECT_GT(rig.job().longest_patch_s(), 75);
}

TEST_F(PatchEnd, ACommandThatAlwaysRebootsInSilenceRunsOnlyFourTimes) {
  for (int run = 0; run < 4; ++run) {
    if (run > 0) begin_run();
    reboot();
    end_run(/*prints_word=*/false);
    EXPECT_FALSE(opens());
  }
  EXPECT_FALSE(rig.cell->confirm_patch(patch, rig.now));
  rig.run(100s);
  EXPECT_THAT(rig.host("r0h0").reason(), HasSubstr("must print 'ferry: no reboot is pending'"));
}

TEST(PatchEndWithNoLevel, NeedsTheWordUnlessAnEarlierReleaseBeganTheRoll) {
  for (const auto& [is_old, prints_word] :
       {std::pair(false, false), {false, true}, {true, false}}) {
    Rig rig{1, 1, 2048, {.patch_command = true}};
    rig.reboots_safe_hosts = false;
    rig.submit("kind: rolling hosts: 'all'");
    if (is_old) {
      rig.store.at("job/job").mutable_job()->clear_demands_word_after_boot();
      rig.elect();
    }
    rig.run(5s);
    const Patch patch{.host = HostId("r0h0"), .job = JobId("job")};
    ASSERT_TRUE(rig.cell->confirm_patch(patch, rig.now));
    rig.cell->handle_patched(patch, "", rig.now, prints_word);
    rig.run(20s);
    EXPECT_EQ(rig.host("r0h0").state() == api::in_service, is_old || prints_word);
  }
}

TEST(PatchThatStillRuns, CountsAsDownThoughItsHostWasSkipped) {
  for (const char* ceiling :
       {"max_hosts_down: 1", "max_hosts_down: 2 max_hosts_down_per_rack: 1"}) {
    Rig rig{1, 2, 2048, {.patch_command = true}};
    rig.reboots_safe_hosts = false;
    rig.submit(std::string("kind: rolling hosts: 'all' patch_level: 'new' ") + ceiling);
    rig.run(5s);
    const auto patched = [&] { return rig.cell->host_names({.states = {"patching"}}); };
    const std::string first = patched().at(0);
    rig.cell->set_patch_locks({first});
    rig.command("skip_host: '" + first + "'");
    rig.run(20s);
    EXPECT_THAT(patched(), ::testing::IsEmpty()) << ceiling;
    rig.cell->set_patch_locks({});
    rig.run(5s);
    EXPECT_EQ(patched().size(), 1U) << ceiling;
  }
}

TEST_F(PatchEnd, ARebootBeforeARepeatedRunEndsNothing) {
  end_run(/*prints_word=*/false);
  rig.depose();
  reboot();
  rig.elect();
  begin_run();
  end_run(/*prints_word=*/false);
  EXPECT_FALSE(opens());
  rig.run(100s);
  EXPECT_THAT(rig.host("r0h0").reason(), HasSubstr("may have arranged a reboot"));
}

TEST_F(PatchEnd, TheRunsWordEndsAPatchThatRestartsNothing) {
  end_run(/*prints_word=*/true);
  rig.run(1s);
  write_level("new");
  EXPECT_TRUE(opens());
  EXPECT_EQ(rig.host("r0h0").patch_level(), "new");
}

TEST_F(PatchEnd, WithoutTheWordTheFilesLevelIsNotAdopted) {
  write_level("new");
  end_run(/*prints_word=*/false);
  EXPECT_FALSE(opens());
  EXPECT_NE(rig.host("r0h0").patch_level(), "new");
}

TEST_F(PatchEnd, TheLevelIsStillChecked) {
  restart_agent();
  write_level("other");
  end_run(/*prints_word=*/true);
  EXPECT_FALSE(opens());
  EXPECT_THAT(rig.job().reason(), HasSubstr("came back at level 'other'"));
}

TEST_F(PatchEnd, AReportFromBetweenTwoRebootsFailsNoHost) {
  reboot("half");
  rig.run(2s);
  rig.hosts.power_off(host);
  end_run(/*prints_word=*/false);
  rig.run(1s);
  reboot();
  EXPECT_TRUE(opens_after_another_run());
}

TEST_F(PatchEnd, ARollThatRelease4BeganNeedsNoWordAfterABoot) {
  take_over_from_release_4();
  restart_agent();
  end_run(/*prints_word=*/false);
  EXPECT_FALSE(opens());
  reboot();
  EXPECT_TRUE(opens());
}

TEST_F(PatchEnd, ARollThatRelease3BeganNeedsNoWord) {
  take_over_from_release_3();
  restart_agent();
  end_run(/*prints_word=*/false);
  EXPECT_TRUE(opens());
}

TEST_F(PatchEnd, ARollThatRelease3BeganStillWaitsForARebootThatWasArranged) {
  take_over_from_release_3();
  end_run(/*prints_word=*/false);
  rig.run(2s);
  restart_agent();
  rig.elect();
  begin_run();
  end_run(/*prints_word=*/false);
  EXPECT_FALSE(opens());
  reboot();
  EXPECT_TRUE(opens());
}

}  // namespace
}  // namespace ferry::fleet::testing
