#include "programs/controller/jobs/job_parts.h"

#include <gtest/gtest.h>

#include "core/fleet/jobs/shares.h"

namespace ferry::controller {
namespace {

api::Job part(api::Job::State state, uint32_t moved) {
  api::Job job;
  job.set_state(state);
  job.add_cells("a");
  job.add_cells("b");
  job.mutable_vms()->set_moved(moved);
  if (state == api::Job::completed) job.set_ended_at(100);
  return job;
}

TEST(SplitJob, PartsThatRunTogetherUseTheWholeCeilingAndNoMore) {
  const std::vector<fleet::CellShare> cells{{"a", 500}, {"b", 1}, {"c", 0}, {"d", 37}};
  for (uint32_t ceiling = 1; ceiling < 300; ++ceiling) {
    api::Command::SubmitJob whole;
    whole.mutable_request()->set_max_in_flight(ceiling);
    uint32_t at_once = 0;
    for (const auto& part : fleet::split_job(whole, cells)) {
      EXPECT_GE(part.max_in_flight(), 1);
      EXPECT_EQ(part.max_hosts_down(), 0);
      if (part.after_cell().empty()) at_once += part.max_in_flight();
    }
    EXPECT_EQ(at_once, ceiling);
  }
}

TEST(SplitJob, CellsTakeTurnsUnderTheLowestCeiling) {
  api::Command::SubmitJob whole;
  whole.mutable_request()->set_max_in_flight(8);
  whole.mutable_request()->set_max_hosts_down(1);
  const auto parts = fleet::split_job(whole, {{"a", 3}, {"b", 3}, {"c", 3}});
  EXPECT_EQ(parts[0].after_cell(), "");
  EXPECT_EQ(parts[1].after_cell(), "a");
  EXPECT_EQ(parts[2].after_cell(), "b");
  EXPECT_EQ(parts[2].max_in_flight(), 8);
}

TEST(JoinJob, EndsWithItsLastPart) {
  const auto job = join_job({part(api::Job::completed, 2), part(api::Job::running, 1)});
  EXPECT_EQ(job->state(), api::Job::running);
  EXPECT_EQ(job->ended_at(), 0);
  EXPECT_EQ(job->vms().moved(), 3);
}

TEST(JoinJob, ShowsTheLimitsOfThePartThatWorkedLongest) {
  std::vector parts{part(api::Job::completed, 2), part(api::Job::running, 1)};
  parts[1].mutable_request()->set_bandwidth_mbit(16);
  EXPECT_EQ(join_job(parts)->request().bandwidth_mbit(), 16);
  parts[1].set_state(api::Job::completed);
  parts[1].set_ended_at(200);
  EXPECT_EQ(join_job(parts)->request().bandwidth_mbit(), 16);
}

TEST(JoinJob, ShowsAChangeThatItsLastPartEndedWithout) {
  std::vector parts{part(api::Job::completed, 2), part(api::Job::completed, 1)};
  parts[0].mutable_first_request();
  parts[0].mutable_request()->set_bandwidth_mbit(16);
  parts[0].mutable_last_change()->set_number(1);
  parts[1].set_ended_at(200);
  EXPECT_EQ(join_job(parts)->request().bandwidth_mbit(), 16);
  parts[1].mutable_first_request();  // by a leader of 0.4.0
  parts[1].mutable_request()->set_bandwidth_mbit(32);
  EXPECT_EQ(join_job(parts)->request().bandwidth_mbit(), 32);
}

TEST(JoinJob, NeverCompletesWithAPartMissing) {
  EXPECT_NE(join_job({part(api::Job::running, 1)})->reason(), "");
  EXPECT_FALSE(join_job({part(api::Job::completed, 1)}));
}

TEST(JoinJob, IsUnchangedWhenACellForgetsItsPart) {
  for (const api::Job::State state : {api::Job::failed, api::Job::cancelled}) {
    api::Job last = part(state, 0);
    *last.mutable_whole() = *join_job({last, part(state, 1)});
    const auto job = join_job({last});
    ASSERT_TRUE(job);
    EXPECT_EQ(job->state(), state);
    EXPECT_EQ(job->vms().moved(), 1);
  }
}

}  // namespace
}  // namespace ferry::controller
