#include "core/fleet/jobs/look_ahead.h"

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/jobs/steps_aside.h"
#include "core/fleet/status/job_views.h"

namespace ferry::fleet {
namespace {

constexpr size_t kMostHostsTimesGuests = 10'000;
// A course that leads nowhere for so long is out of date.
constexpr Duration kPatienceForCourse = 15s;

bool is_calm(const Model& model, const Job& job) {
  const auto is_troubled = [&](const auto& entry) {
    const Host& host = entry.second;
    if (is_down(host) || (!host.status->job && !host.status->takes_guests)) return false;
    return !host.status->reachable || host.is_on_fallback() || is_put_off(model, job, host);
  };
  const auto has_failed = [](const auto& entry) { return entry.second.attempts->failed > 0; };
  return job.may_start_moves() && !lacks_time_to_patch(model, job) &&
         model.unix_time() >= job.notices_end_at &&
         job.watch.progress_at > model.awake() - kPatienceForCourse &&
         model.totals->troubled.empty() && std::ranges::none_of(model.hosts(), is_troubled) &&
         std::ranges::none_of(model.vms(), has_failed);
}

}  // namespace

const Job* job_to_look_ahead(const Model& model) {
  std::vector<const Job*> active;
  for (const auto& [id, job] : model.jobs()) {
    if (job.active()) active.push_back(&job);
  }
  const bool may_look = active.size() == 1 && !active[0]->is(api::JobRequest::migrate) &&
                        model.hosts().size() * model.vms().size() <= kMostHostsTimesGuests &&
                        is_calm(model, *active[0]);
  for (const Job* job : active) {
    std::optional<Course>& course = job->watch.course;
    if (course && (!may_look || course->hosts != model.hosts().size() || course->steps.empty())) {
      course.reset();
    }
  }
  return may_look ? active[0] : nullptr;
}

bool may_take_step(Model& model, const Job& job, const Layout& at_rest,
                   const std::function<void(Layout&)>& step) {
  Layout after = at_rest;
  step(after);
  std::optional<Course> course = chart_course(std::move(after), 0);
  if (!course) return !turn_to_course(model, job, at_rest);
  job.watch.course = std::move(course);
  return true;
}

bool has_no_step_left(const Model& model, const Job& job) {
  const auto is_just_back = [](const auto& entry) {
    return entry.second.status->takes_guests && !entry.second.status->steady;
  };
  return model.totals->in_flight.empty() && std::ranges::none_of(model.hosts(), is_just_back) &&
         (!job.stuck || model.now() - job.stuck->steady_since < 1s);
}

bool turn_to_course(Model& model, const Job& job, const Layout& at_rest) {
  std::optional<Course>& course = job.watch.course;
  if (std::optional<Course> fresh = chart_course(at_rest, 0)) course = std::move(fresh);
  if (!course || course->steps.empty()) return false;
  course->is_followed = model.plan_due = true;
  return true;
}

void note_move_on_course(Model& model, const Job& job, const Vm& vm, const Layout::Guest& guest,
                         const Host& destination) {
  std::optional<Course>& course = job.watch.course;
  if (!course || !course->is_followed) return;
  const std::optional<Course::Step> step = take_step(*course, guest, destination.index_in_plan);
  if (!step) return course.reset();
  if (step->steps_aside) record_step(model, job, vm, {&destination, /*starts=*/true});
}

}  // namespace ferry::fleet
