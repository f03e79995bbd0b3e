#include "programs/controller/cells/job_sampler.h"

#include <algorithm>

#include "base/clock.h"
#include "programs/controller/cells/answers.h"
#include "programs/controller/jobs/job_parts.h"

namespace ferry::controller {
namespace {

constexpr Duration kInterval = 1s;

}  // namespace

JobSampler::JobSampler(Leaders& leaders, net::EventLoop& loop) : leaders_(leaders), timer_(loop) {
  loop.post([this] { sample(); });
}

// A job's totals include its parts that have ended. Those are listed only while some job is active,
// so that an idle fleet does not list every old job each second.
void JobSampler::sample() {
  Question question;
  question.mutable_jobs()->set_active(!any_active_);
  leaders_.ask_all(question, [this](const std::vector<Answer>& answers) {
    if (std::ranges::none_of(answers, &Answer::has_error)) take(answers);
    timer_.after(kInterval, [this] { sample(); });
  });
}

void JobSampler::take(const std::vector<Answer>& answers) {
  const std::vector<api::Job> parts = job_parts_in(answers);
  if (any_active_) history_.note(join_jobs(parts), unix_seconds());
  any_active_ = !std::ranges::all_of(parts, has_ended);
}

}  // namespace ferry::controller
