#include "core/fleet/jobs/look_ahead.h"

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/jobs/steps_aside.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

// A course that leads nowhere for so long is out of date.
constexpr Duration kPatienceForCourse = 15s;

bool is_calm(const Model& model, const Job& job) {
  const auto is_troubled = [&](const auto& entry) {
    const Host& host = entry.second;
    if (is_down(host) || (!host.status->job && !host.status->takes_guests)) return false;
    return !host.status->reachable || host.is_on_fallback() || is_put_off(model, job, host);
  };
  const auto has_failed = [](const auto& entry) { return entry.second.attempts->failed > 0; };
  const auto cannot_leave = [&](const Vm* vm) {
    return vm->status->is_alive() && vm->host().status->job == &job &&
           vm->host().phase() <= Phase::EMPTYING;
  };
  return !lacks_time_to_patch(model, job) &&
         job.watch.progress_at > model.awake() - kPatienceForCourse &&
         std::ranges::none_of(model.totals->troubled, cannot_leave) &&
         std::ranges::none_of(model.hosts(), is_troubled) &&
         std::ranges::none_of(model.vms(), has_failed);
}

// Its operator has then said what is to become of guests that don't fit.
bool may_never_have_fitted(const Model& model, const Job& job) {
  const auto has_policy = [](const Vm* vm) {
    return vm->treatment->policy.if_unmovable() != api::Rules::Policy::fail;
  };
  return std::ranges::any_of(waiting_guests(model, job), has_policy);
}

bool follow(Model& model, const Job& job, std::optional<Course> fresh) {
  std::optional<Course>& course = job.watch.course;
  if (fresh) course = std::move(fresh);
  if (!course || course->steps.empty()) return false;
  course->is_followed = model.plan_due = true;
  return true;
}

}  // namespace

const Job* job_to_look_ahead(const Model& model) {
  std::vector<const Job*> at_work;
  for (const auto& [id, job] : model.jobs()) {
    // Room is kept for an evacuation even while it stands still.
    const bool counts = job.is(api::JobRequest::rolling) ? job.may_start_moves()
                                                         : job.is(api::JobRequest::evacuate);
    if (job.active() && counts) at_work.push_back(&job);
  }
  const bool may_look =
      at_work.size() == 1 && at_work[0]->may_start_moves() && is_calm(model, *at_work[0]);
  for (const auto& [id, job] : model.jobs()) {
    std::optional<Course>& course = job.watch.course;
    if (course && ((!may_look && job.may_start_moves()) || !job.active() ||
                   course->hosts != model.hosts().size() || course->steps.empty())) {
      course.reset();
    }
  }
  return may_look ? at_work[0] : nullptr;
}

bool rehearses_each_step(const Model& model) {
  return model.hosts().size() * model.vms().size() <= model.settings.most_to_look_ahead;
}

bool may_take_step(Model& model, const Job& job, Index index, const Layout& at_rest,
                   const std::function<void(Layout&)>& step) {
  Layout after = at_rest;
  step(after);
  std::optional<Course> course = chart_course(std::move(after), index);
  if (!course) return !follow(model, job, chart_course(at_rest, index));
  job.watch.course = std::move(course);
  return true;
}

bool has_no_step_left(const Model& model, const Job& job) {
  const auto is_just_back = [](const auto& entry) {
    return entry.second.status->takes_guests && !entry.second.status->steady;
  };
  return model.totals->in_flight.empty() && model.unix_time() >= job.notices_end_at &&
         std::ranges::none_of(model.hosts(), is_just_back) &&
         (!job.stuck || model.now() - job.stuck->steady_since < 1s);
}

bool turn_to_course(Model& model, const Job& job, Index index, const Layout& at_rest) {
  if (follow(model, job, chart_course(at_rest, index))) return true;
  return !may_never_have_fitted(model, job) &&
         std::exchange(job.watch.searched_at, job.watch.done) != job.watch.done &&
         follow(model, job, find_detour(at_rest, index));
}

void note_move_on_course(Model& model, const Job& job, const Vm& vm, const Layout::Guest& guest,
                         const Host& destination, const Job* careful) {
  if (&job != careful) {
    for (const auto& [id, other] : model.jobs()) other.watch.course.reset();
  }
  std::optional<Course>& course = job.watch.course;
  if (!course || !course->is_followed) return;
  const std::optional<Course::Step> step = take_step(*course, guest, destination.index_in_plan);
  if (!step) return course.reset();
  if (step->steps_aside) record_step(model, job, vm, {&destination, /*starts=*/true});
}

}  // namespace ferry::fleet
