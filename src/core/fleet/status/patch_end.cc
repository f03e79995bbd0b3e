#include "core/fleet/status/patch_end.h"

#include <fmt/format.h>

namespace ferry::fleet {
namespace {

using Run = Attempt::Run;

// An agent reads its level file once a second.
constexpr Duration kTimeToReadLevel = 5s;
// A command that reboots its host in every run must not do so for ever.
constexpr uint32_t kMostRepeats = 3;

// An earlier report may be from between two of the run's reboots.
bool has_reported_since_run(const Host& host) { return host.status->as_of >= host.visit().ran_at; }

bool may_yet_show_level(const Model& model, const Job& job, const Host& host) {
  if (host.shows_level(job.request().patch_level())) return false;
  return is_to_adopt_level(host) || model.awake() - host.watch.run_ended_at < kTimeToReadLevel;
}

}  // namespace

bool has_patch_ended(const Model& model, const Job& job, const Host& host) {
  const Run step = host.visit().run;
  if (step != Run::kRan && step != Run::kSettled) {
    return !model.settings.patch_command && host.status->rebooted_for_patch;
  }
  if (step == Run::kRan && job.record->demands_word_after_boot()) return false;
  if (job.request().patch_level().empty()) return true;
  if (!has_reported_since_run(host)) return false;
  return step == Run::kSettled ? !may_yet_show_level(model, job, host)
                               : host.status->rebooted_for_patch;
}

bool is_to_run_again(const Job& job, const Host& host) {
  return host.visit().run == Run::kRan && job.record->demands_word_after_boot() &&
         has_reported_since_run(host) && host.status->rebooted_for_patch &&
         host.visit().repeats < kMostRepeats;
}

std::string why_patch_has_not_ended(const Model& model, const Job& job, const Host& host) {
  if (!host.status->reachable || !has_reported_since_run(host) ||
      has_patch_ended(model, job, host)) {
    return "";
  }
  if (host.visit().run == Run::kRan) {
    return fmt::format(
        "its patch command may have arranged a reboot that has yet to come (a run that leaves none "
        "must print '{}')",
        kNoRebootIsPending);
  }
  return "";
}

bool is_to_adopt_level(const Host& host) {
  const Job* job = host.status->job;
  // An operator may vouch for a host before its agent has read the file.
  const bool has_ended = host.visit().run == Run::kSettled || host.visit().vouched ||
                         (host.phase() == Phase::DONE && !host.findings().had_level);
  return job && has_ended && !host.report->level_in_file().empty() &&
         host.report->level_in_file() == job->request().patch_level();
}

bool may_be_reading_its_level(const Model& model, const Job& job, const Host& host) {
  return job.is(api::JobRequest::rolling) && host.phase() == Phase::DONE &&
         !job.request().patch_level().empty() && !shows_level(job.request(), host) &&
         model.awake() < std::max(host.visit().since, model.leadership.start) + kTimeToReadLevel;
}

}  // namespace ferry::fleet
