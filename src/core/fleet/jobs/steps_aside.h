// A job's plan for making room (planner/make_room.h), as its guests' records keep it. The search is
// greedy, so a new leader might not find again a plan whose first steps have been taken.
#pragma once

#include <map>
#include <set>

#include "core/fleet/model/model.h"

namespace ferry::fleet {

struct PlannedStep {
  const Host* destination = nullptr;
  bool starts = false;
};

// Replaces what is left of the job's plan. One that has yet to begin is not kept.
void keep_plan(Model& model, const Job& job, const std::map<const Vm*, PlannedStep>& steps);

// Where the plan has yet to bring the guest, or null. A step whose move was aborted is still owed.
const Host* owed_step(const Model& model, const Job& job, const Vm& vm);
std::set<std::string_view> jobs_owing_steps(const Model& model);
bool has_stepped_aside(const Job& job, const Vm& vm);

// Whether a step of this evacuation is over or was given up, and a host has yet to free its room.
bool awaits_freed_room(const Model& model, const Job& job);
void record_step(Model& model, const Job& job, const Vm& vm, PlannedStep step);

}  // namespace ferry::fleet
