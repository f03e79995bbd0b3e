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

class TimeLeft : public ::testing::Test {
 protected:
  TimeLeft() { job.set_bytes_total(10'000); }

  double after(int seconds, double bytes_per_s) {
    for (; seconds > 0; --seconds) {
      job.set_bytes_done(job.bytes_done() + bytes_per_s);
      history.note({job}, ++time);
    }
    api::Job shown = job;
    history.add_time_left(shown);
    return shown.time_left_s();
  }

  JobHistory history;
  api::Job job = job_at(0);
  double time = 100;
};

TEST_F(TimeLeft, FollowsTheSpeedOfLateAndIsUnknownWithoutProgress) {
  EXPECT_NEAR(after(30, 300), 1000.0 / 300, 0.01);
  EXPECT_NEAR(after(20, 10), 80, 0.01);
  EXPECT_EQ(after(30, 0), 0);
}

TEST_F(TimeLeft, LeavesOutPausesAndTheTimeBeforeAChangeOfLimits) {
  after(100, 50);
  job.set_state(api::Job::paused);
  EXPECT_EQ(after(100, 0), 0);
  job.set_state(api::Job::running);
  EXPECT_NEAR(after(2, 50), 98, 0.01);
  after(38, 50);
  job.mutable_request()->set_bandwidth_mbit(1);
  EXPECT_NEAR(after(2, 1), 2998, 0.01);
}

TEST_F(TimeLeft, IsNotWildJustBeforeOrAfterAnOutage) {
  after(30, 100);
  after(1, 0.1);
  for (int second = 0; second < 30; ++second) EXPECT_LT(after(1, 0), 200);
  job.mutable_vms()->set_moving(1);
  job.mutable_vms()->set_paused(1);
  after(5, 0);
  job.mutable_vms()->set_paused(0);
  job.set_bytes_per_s(0.1);
  EXPECT_EQ(after(0, 0), 0);
  EXPECT_EQ(after(1, 0.1), 0);
  EXPECT_NEAR(after(3, 100), 67, 1);
}

TEST_F(TimeLeft, OfARollCountsItsHostsAndWaitsUntilItHasWidened) {
  job.set_kind(api::JobRequest::rolling);
  job.mutable_hosts()->set_total(100);
  EXPECT_EQ(after(10, 10), 0);
  for (int host = 1; host <= 49; ++host) {
    job.mutable_hosts()->set_done(host + 1);
    after(10, 10);
  }
  EXPECT_NEAR(after(0, 0), 500, 25);
}

}  // namespace
}  // namespace ferry::controller
