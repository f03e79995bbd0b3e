#include "core/fleet/dispatch/look_ahead.h"

#include "core/fleet/jobs/jobs.h"
#include "core/fleet/jobs/put_off.h"
#include "core/fleet/jobs/steps_aside.h"
#include "core/fleet/status/job_views.h"
#include "core/fleet/status/views.h"

namespace ferry::fleet {
namespace {

// A course that leads nowhere for so long is out of date.
constexpr Duration kPatienceForCourse = 15s;
// Each job's course is charted after those of all the others, so this bounds the work.
constexpr size_t kMostJobs = 4;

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

void drop_courses(const Model& model) {
  for (const auto& [id, job] : model.jobs()) job.look_ahead.course.reset();
}

// Returns whether there were any.
bool keep(const Outlook& outlook, std::vector<Course> courses) {
  for (size_t index = 0; index < courses.size(); ++index) {
    outlook.jobs[index]->look_ahead.course = std::move(courses[index]);
  }
  return !courses.empty();
}

bool follow(Model& model, const Outlook& outlook) {
  bool any = false;
  for (const Job* job : outlook.jobs) {
    std::optional<Course>& course = job->look_ahead.course;
    if (course && !course->steps.empty()) any = course->is_followed = model.plan_due = true;
  }
  return any;
}

}  // namespace

std::vector<const Job*> jobs_at_work(const Model& model) {
  std::vector<const Job*> at_work;
  for (const auto& [id, job] : model.jobs()) {
    // Room is kept for an evacuation even while it stands still.
    const bool counts = job.is(api::JobRequest::rolling) ? job.may_start_moves()
                                                         : job.is(api::JobRequest::evacuate);
    if (job.active() && counts) at_work.push_back(&job);
  }
  std::ranges::stable_sort(at_work, {}, [](const Job* job) {
    return std::pair(job->is(api::JobRequest::rolling), job->record->view().created_at());
  });
  return at_work;
}

std::vector<const Job*> jobs_to_look_ahead(const Model& model) {
  std::vector<const Job*> at_work = jobs_at_work(model);
  const bool may_look =
      at_work.size() <= kMostJobs && std::ranges::all_of(at_work, [&](const Job* job) {
        return job->may_start_moves() && is_calm(model, *job) &&
               (at_work.size() == 1 || !job->request().urgent());
      });
  for (const auto& [id, job] : model.jobs()) {
    std::optional<Course>& course = job.look_ahead.course;
    if (!course) continue;
    if (course->steps.empty()) {
      course.reset();
    } else if (!job.active() || course->hosts != model.hosts().size() ||
               (job.may_start_moves() ? !may_look : may_look && !at_work.empty())) {
      drop_courses(model);
    }
  }
  return may_look ? at_work : std::vector<const Job*>();
}

bool rehearses_each_step(const Model& model) {
  return model.hosts().size() * model.vms().size() <= model.settings.most_to_look_ahead;
}

bool may_take_step(Model& model, const Outlook& outlook,
                   const std::function<void(JobAtRest&)>& step) {
  std::vector<JobAtRest> after = outlook.at_rest;
  std::ranges::for_each(after, step);
  if (keep(outlook, chart_courses(after))) return true;
  keep(outlook, chart_courses(outlook.at_rest));
  return !follow(model, outlook);
}

bool has_no_step_left(const Model& model, const Job& job) {
  const auto is_just_back = [](const auto& entry) {
    return entry.second.status->takes_guests && !entry.second.status->steady;
  };
  return model.totals->in_flight.empty() && model.unix_time() >= job.notices_end_at &&
         std::ranges::none_of(model.hosts(), is_just_back) &&
         (!job.stuck || model.now() - job.stuck->steady_since < 1s);
}

bool turn_to_course(Model& model, const Job& job, const Outlook& outlook) {
  keep(outlook, chart_courses(outlook.at_rest));
  if (follow(model, outlook)) return follows_course(job);
  if (outlook.jobs.size() > 1 || may_never_have_fitted(model, job) ||
      std::exchange(job.look_ahead.searched_at, job.watch.done) == job.watch.done) {
    return false;
  }
  job.look_ahead.course = find_detour(outlook.at_rest[0].layout, outlook.at_rest[0].job);
  return follow(model, outlook);
}

bool awaits_other_course(const Model& model, const Job& job) {
  return follows_course(job) && std::ranges::any_of(model.jobs(), [&](const auto& entry) {
           const Job& other = entry.second;
           return follows_course(other) &&
                  other.look_ahead.course->turn < job.look_ahead.course->turn;
         });
}

void note_move_on_course(Model& model, const Job& job, const Vm& vm, const Layout::Guest& guest,
                         const Host& destination, bool is_careful) {
  std::optional<Course>& course = job.look_ahead.course;
  if (!is_careful || !course) return drop_courses(model);
  if (!course->is_followed) return;
  const std::optional<Course::Step> step = take_step(*course, guest, destination.index_in_plan);
  if (!step) return drop_courses(model);
  if (step->steps_aside) record_step(model, job, vm, {&destination, /*starts=*/true});
}

}  // namespace ferry::fleet
