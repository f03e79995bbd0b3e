// An operator's word that reaches only some of a job's cells.
#include <gmock/gmock.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing {
namespace {

class Steering : public ::testing::Test {
 protected:
  Steering() {
    for (const char* name : {"a", "b", "c"}) rig.create(name, "r0h0", 256);
    rig.command(
        "submit_job { id: 'job' cells: 'other' cells: 'cell' request { hosts: 'r0h0' not_before: "
        "1e11 } }");
  }

  void hear(const std::string& part) {
    rig.command("job_news { job: 'job' parts { key: 'other' value { cells: 'other' cells: 'cell' " +
                part + " } } }");
  }

  Rig rig{1, 2, 2048};
};

TEST_F(Steering, APartLearnsOfAPauseAndAResumptionThatItMissed) {
  hear("state: paused steering: 1");
  EXPECT_EQ(rig.job().state(), api::Job::paused);
  hear("state: running steering: 2");
  EXPECT_EQ(rig.job().state(), api::Job::running);
}

TEST_F(Steering, NeitherOldNewsNorARepeatUndoesALaterWord) {
  rig.command("resume_job: 'job' steering: 2");
  rig.elect();
  rig.run(5s);
  hear("state: paused steering: 1");
  EXPECT_FALSE(rig.command("pause_job: 'job' steering: 1").has_error());
  EXPECT_EQ(rig.job().state(), api::Job::running);
}

TEST_F(Steering, NewsOfAResumptionEndsNoHalt) {
  rig.command("change_job { job: 'job' change { not_after: 1 } }");
  rig.run(5s);
  rig.command("change_job { job: 'job' change { not_after: 0 } }");
  hear("state: running steering: 2");
  EXPECT_TRUE(rig.job().halted());
  rig.command("resume_job: 'job' steering: 2");
  EXPECT_FALSE(rig.job().halted());
}

TEST_F(Steering, APartLearnsOfAChangeThatItMissedAndKeepsToItsShare) {
  hear(
      "request { max_in_flight: 4 } last_change { number: 1 change { not_before: 0 max_in_flight: "
      "4 } in_flight: 3 in_flight: 1 }");
  rig.after_step = [&] { ASSERT_LE(rig.cell->migrations({.active = true}).size(), 1U); };
  rig.run(60s);
  EXPECT_EQ(rig.job().vms().moved(), 3U);
}

TEST_F(Steering, TwoChangesCannotShareANumber) {
  const auto change = [&](const std::string& what) {
    return rig.command("change_job { job: 'job' change { " + what +
                       " } shared { number: 1 change { " + what + " } } }");
  };
  EXPECT_FALSE(change("max_per_host: 1").has_error());
  EXPECT_TRUE(change("max_per_host: 2").error().overtaken());
  EXPECT_EQ(rig.job().request().max_per_host(), 1U);
}

TEST(Keys, OneThatIsUsedAgainAfterItsJobWasForgottenStartsAFreshReport) {
  Rig rig(1, 2, 2048, {.ended_jobs_kept = 0, .time_to_read_job = 10s});
  rig.create("db", "r0h0", 256);
  for (int use = 0; use < 2; ++use) {
    rig.submit("kind: migrate vm: 'db'");
    ASSERT_EQ(rig.finish().state(), api::Job::completed);
    EXPECT_EQ(rig.cell->vms({.job = "job"}).at(0).in_job().moves(), 1U);
    EXPECT_EQ(rig.cell->migrations({.job = "job"}).size(), 1U);
    rig.run(60s);
  }
}

}  // namespace
}  // namespace ferry::fleet::testing
