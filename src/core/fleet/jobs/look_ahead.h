// Keeps a roll or an evacuation from a step after which its rest would not fit (planner/course.h).
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The job that is to look ahead now, if any. A rehearsal holds only while no other job empties
// hosts, and none of its own hosts or guests is in trouble.
const Job* job_to_look_ahead(const Model& model);
// Otherwise it does so only once it has no step left, since that is too much work in a large cell.
bool rehearses_each_step(const Model& model);

// `at_rest` is as for chart_course(), and `step` changes it. If this returns false, the job must
// not take the step, and follows its course from now on.
bool may_take_step(Model& model, const Job& job, Index index, const Layout& at_rest,
                   const std::function<void(Layout&)>& step);
// Whether a job that lacks room has just come to rest.
bool has_no_step_left(const Model& model, const Job& job);
// For such a job. Returns whether it has a course to follow.
bool turn_to_course(Model& model, const Job& job, Index index, const Layout& at_rest);

inline bool follows_course(const Job& job) {
  return job.watch.course && job.watch.course->is_followed;
}
// A move of any job but the `careful` one puts every course out of date.
void note_move_on_course(Model& model, const Job& job, const Vm& vm, const Layout::Guest& guest,
                         const Host& destination, const Job* careful);

}  // namespace ferry::fleet
