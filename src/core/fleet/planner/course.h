// The planner is greedy, and its choices depend on which links are free. So in a full cell it can
// take a step after which the rest no longer fits, though the job's rehearsal did. A *course* is a
// rehearsal's way from here to the job's end. A job keeps one, takes its own steps only while a new
// one can be found after them, and otherwise follows the one that it has.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "core/fleet/planner/layout.h"
#include "core/fleet/planner/waves.h"

namespace ferry::fleet {

struct Course {
  struct Step {
    enum Kind { kMove, kPatch, kGiveBack } kind;
    Index host;  // a move's destination
    uint64_t guest = 0;
    bool steps_aside = false;
  };
  std::deque<Step> steps;
  size_t hosts = 0;  // in its layout
  size_t turn = 0;   // among those that were charted together
  bool is_followed = false;
};

// `at_rest` is the cell as it will be when its moves have ended, and has all of its guests.
std::optional<Course> chart_course(Layout at_rest, Index job);

// The same cell, as each of several jobs sees it.
struct JobAtRest {
  Index job;
  Layout layout;
};
// Courses that fit one after the other, in the jobs' order or else in its reverse; or none.
std::vector<Course> chart_courses(const std::vector<JobAtRest>& jobs);
// If there are none: the place of the first job that gets stuck, and the ids of its guests that do.
std::pair<size_t, std::vector<uint64_t>> left_without_room(const std::vector<JobAtRest>& jobs);
// For a job that has no course: tries a few moves at random, and a course from there.
std::optional<Course> find_detour(const Layout& at_rest, Index job);
// Adds to such a layout the moves that are to start in `layout`.
void add_starts(Layout& at_rest, const Layout& layout, const Moves& moves, bool make_room);

// Turns the hosts of the course's next steps. Call apply() with the result.
Wave follow_with_hosts(Course& course, const Layout& layout, Index job);
// Gives destinations to the guests of its next steps, and holds back the others. Returns those
// `bystanders` that have joined the end of the layout's guests.
std::vector<Index> follow_with_guests(const Course& course, Layout& layout, Index job,
                                      std::span<const Layout::Guest> bystanders);
// Strikes out the step that this move takes, and returns it; nothing, if it leaves the course.
std::optional<Course::Step> take_step(Course& course, const Layout::Guest& guest,
                                      Index destination);

}  // namespace ferry::fleet
