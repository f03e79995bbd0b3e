#include "programs/controller/jobs/job_history.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "programs/controller/jobs/job_parts.h"

namespace ferry::controller {
namespace {

// If a job is first sampled within this time of its start, its chart begins at the start.
constexpr double kFromStartS = 5;
// The speed of late is that of the last third of the time for which a job has run unchanged. A
// roll needs so long, since it advances in waves. Any other job moves memory all the time.
constexpr double kLateShare = 1.0 / 3;
constexpr double kLeastLateS = 5;
constexpr double kMostLateS = 60;  // not for a roll
// A roll starts narrow, so its first hosts say nothing of its speed.
constexpr double kRollShareToJudgeBy = 0.1;
// After an outage, moves take this long to resume and regain their speed.
constexpr double kRecoveryS = 2;

bool is_cut_off(const api::Job& job) {
  return job.vms().paused() > 0 && job.vms().paused() == job.vms().moving();
}

bool is_advancing(const api::Job& job) {
  return job.state() == api::Job::running && !job.stuck() && job.held().empty() &&
         !is_cut_off(job) && (!job.has_canary() || job.canary().state() == api::Canary::passed);
}

// From 0 to 1. A roll's hosts and its memory count alike.
double share_done(const api::Job& job, const JobHistory::Sample& sample) {
  const double memory = job.bytes_total() > 0 ? sample.bytes_done / job.bytes_total() : 1;
  if (job.kind() != api::JobRequest::rolling) return memory;
  const double hosts = sample.hosts_done / std::max<double>(job.hosts().total(), 1);
  return job.bytes_total() > 0 ? (hosts + memory) / 2 : hosts;
}

JobHistory::Sample merged(const JobHistory::Sample& earlier, JobHistory::Sample later) {
  later.paused = std::max(earlier.paused, later.paused);
  return later;
}

}  // namespace

void JobHistory::note(const std::vector<api::Job>& jobs, double time) {
  std::map<std::string, Series> kept;
  for (const api::Job& job : jobs) {
    auto known = series_.extract(job.id());
    if (!known && has_ended(job)) continue;
    Series& series = kept[job.id()];
    if (known) series = std::move(known.mapped());
    if (!known && time - job.created_at() < kFromStartS) series.add({job.created_at()});
    if (series.ended) continue;
    series.add({time, job.bytes_done(), job.stall_s(), job.vms().paused(), job.hosts().done()});
    const std::string request = job.request().SerializeAsString();
    if (std::exchange(series.request, request) != request || !known || !is_advancing(job) ||
        time < job.request().not_before()) {
      series.steady_since = time + (is_cut_off(job) ? kRecoveryS : 0);
    }
    series.ended = has_ended(job);
  }
  series_ = std::move(kept);
}

std::vector<JobHistory::Sample> JobHistory::of(const std::string& job) const {
  const auto found = series_.find(job);
  return found == series_.end() ? std::vector<Sample>{} : found->second.samples;
}

void JobHistory::add_time_left(api::Job& job) const {
  if (!is_advancing(job)) return;
  const bool is_roll = job.kind() == api::JobRequest::rolling;
  const auto found = series_.find(job.id());
  if (found == series_.end() || found->second.samples.back().time <= found->second.steady_since) {
    // Only a job that has just begun goes by the speed of this moment.
    const bool is_young =
        found == series_.end() || found->second.steady_since < job.created_at() + kRecoveryS;
    if (is_roll || !is_young || job.bytes_per_s() == 0) return;
    return job.set_time_left_s((job.bytes_total() - job.bytes_done()) / job.bytes_per_s());
  }
  const Series& series = found->second;
  const Sample& now = series.samples.back();
  const double steady_s = now.time - series.steady_since;
  const double late_s =
      std::clamp(steady_s * kLateShare, kLeastLateS, is_roll ? HUGE_VAL : kMostLateS);
  // An old job's samples are far apart, so go back a few of them at least.
  const auto then = std::ranges::lower_bound(
      series.samples, std::max(now.time - std::max(late_s, 3 * series.step_s), series.steady_since),
      {}, &Sample::time);
  const double done = share_done(job, now);
  const double gained = done - share_done(job, *then);
  // If it stopped early in that time, its last few bytes would pass for a very low speed.
  const Sample& midway = *(then + (series.samples.end() - 1 - then) / 2);
  if (gained <= 0 || done <= share_done(job, midway) || done >= 1) return;
  if (is_roll && done < kRollShareToJudgeBy) return;
  // A roll's last hosts soak after they are done.
  job.set_time_left_s((1 - done) / gained * (now.time - then->time) + job.request().soak_s());
}

void JobHistory::Series::add(Sample sample) {
  const size_t size = samples.size();
  if (size > 0 && sample.time <= samples.back().time) return;  // the clock has stepped back
  if (size > 1 && samples[size - 1].time - samples[size - 2].time < step_s) {
    samples.back() = merged(samples.back(), sample);
    return;
  }
  samples.push_back(sample);
  if (samples.size() <= kMostSamples) return;

  static_assert(kMostSamples % 2 == 0, "the first sample stays, and the others pair up");
  for (size_t pair = 1; pair <= kMostSamples / 2; ++pair) {
    samples[pair] = merged(samples[2 * pair - 1], samples[2 * pair]);
  }
  samples.resize(kMostSamples / 2 + 1);
  step_s = (samples.back().time - samples.front().time) / static_cast<double>(samples.size());
}

}  // namespace ferry::controller
