#include "programs/controller/jobs/job_history.h"

#include <algorithm>

#include "programs/controller/jobs/job_parts.h"

namespace ferry::controller {
namespace {

// If a job is first sampled within this time of its start, its chart begins at the start.
constexpr double kFromStartS = 5;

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
    series.add({time, job.bytes_done(), job.stall_s(), job.vms().paused()});
    series.ended = has_ended(job);
  }
  series_ = std::move(kept);
}

std::vector<JobHistory::Sample> JobHistory::of(const std::string& job) const {
  const auto found = series_.find(job);
  return found == series_.end() ? std::vector<Sample>{} : found->second.samples;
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
