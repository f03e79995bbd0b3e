// Keeps a roll or an evacuation from a step after which its rest would not fit (planner/course.h).
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The job that is to look ahead now, if any; the others forget their courses. A rehearsal holds
// only while nothing else happens, and one for each step is too much work in a large cell.
const Job* job_to_look_ahead(const Model& model);

// `at_rest` is as for chart_course(), and `step` changes it. If this returns false, the job must
// not take the step, and follows its course from now on.
bool may_take_step(Model& model, const Job& job, const Layout& at_rest,
                   const std::function<void(Layout&)>& step);
// Whether a job that lacks room has just come to rest.
bool has_no_step_left(const Model& model, const Job& job);
// For such a job. Returns whether it has a course to follow.
bool turn_to_course(Model& model, const Job& job, const Layout& at_rest);

inline bool follows_course(const Job& job) {
  return job.watch.course && job.watch.course->is_followed;
}
void note_move_on_course(Model& model, const Job& job, const Vm& vm, const Layout::Guest& guest,
                         const Host& destination);

}  // namespace ferry::fleet
