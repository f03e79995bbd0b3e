#include "programs/controller/jobs/job_history.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry::controller {
namespace {

api::Job job_at(double bytes_done, uint32_t paused = 0) {
  api::Job job;
  job.set_id("j");
  job.set_bytes_done(bytes_done);
  job.mutable_vms()->set_paused(paused);
  return job;
}

TEST(JobHistory, AWeekendStaysBoundedAndKeepsItsEndsAndAShortPause) {
  constexpr int kSeconds = 200'000;
  JobHistory history;
  for (int time = 1; time <= kSeconds; ++time) history.note({job_at(time, time == 77)}, time);

  const auto samples = history.of("j");
  EXPECT_LE(samples.size(), JobHistory::kMostSamples);
  EXPECT_EQ(samples.front().time, 0);
  EXPECT_EQ(samples.back().bytes_done, kSeconds);
  EXPECT_EQ(std::ranges::count(samples, 1U, &JobHistory::Sample::paused), 1);
  for (size_t index = 1; index < samples.size(); ++index) {
    EXPECT_LT(samples[index].time - samples[index - 1].time, kSeconds / 200);
  }
}

TEST(JobHistory, StopsWhenTheJobEndsAndGoesWhenItIsForgotten) {
  JobHistory history;
  api::Job job = job_at(5);
  history.note({job}, 100);
  job.set_state(api::Job::completed);
  history.note({job}, 101);
  history.note({job}, 102);
  EXPECT_EQ(history.of("j").size(), 2U);
  history.note({}, 103);
  EXPECT_TRUE(history.of("j").empty());
}

}  // namespace
}  // namespace ferry::controller
