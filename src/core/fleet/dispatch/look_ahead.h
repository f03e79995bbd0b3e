// Keeps rolls and evacuations from a step after which their rest would not fit (planner/course.h).
// Jobs that follow their courses do so one after the other.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The jobs that are emptying hosts, evacuations first.
std::vector<const Job*> jobs_at_work(const Model& model);
// All of those, or none. A rehearsal holds only while none of their hosts or guests is in trouble,
// and an urgent job waits for no other.
std::vector<const Job*> jobs_to_look_ahead(const Model& model);
// Otherwise they do so only once no step is left, since that is too much work in a large cell.
bool rehearses_each_step(const Model& model);

struct Outlook {
  std::vector<const Job*> jobs;
  std::vector<JobAtRest> at_rest;  // for each of them
};

// `step` changes a job's layout. If this returns false, the step must not be taken, and the jobs
// follow their courses from now on.
bool may_take_step(Model& model, const Outlook& outlook,
                   const std::function<void(JobAtRest&)>& step);
// Whether a job that lacks room has just come to rest.
bool has_no_step_left(const Model& model, const Job& job);
// For such a job. Returns whether it has a course to follow.
bool turn_to_course(Model& model, const Job& job, const Outlook& outlook);

inline bool follows_course(const Job& job) {
  return job.look_ahead.course && job.look_ahead.course->is_followed;
}
// Whether its course begins only where that of another job ends.
bool awaits_other_course(const Model& model, const Job& job);
// A move that no course has foreseen puts them all out of date.
void note_move_on_course(Model& model, const Job& job, const Vm& vm, const Layout::Guest& guest,
                         const Host& destination, bool is_careful);

}  // namespace ferry::fleet
