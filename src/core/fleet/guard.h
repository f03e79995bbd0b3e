// Watches a job for harm, and applies roll_policy.h to it.
#pragma once

#include "core/fleet/model.h"

namespace ferry::fleet {

// Whether it is a canary that has been patched, and has yet to pass.
bool is_on_trial(const Host& host);
// Whether it came back with other memory, labels or hypervisor than it had.
bool was_changed_by_patch(const Host& canary);

// Guests that were lost before a job began are not held against it.
void note_earlier_losses(const Model& model, records::Job& record);

// Counts the moves that have ended since the last call for or against their jobs and hosts.
void weigh_ended_moves(Model& model);

// Fails overdue hosts, bars bad ones, halts the job if it must, and works out how many more hosts
// it may start on.
void guard(Model& model, const Job& job);

// This cell's part of the job has ended, but other cells still roll the same patch. If guests have
// died on its hosts since, this gives it a new halt for those cells to heed.
void guard_ended(Model& model, const Job& job);

}  // namespace ferry::fleet
