// What a job's view and the list of concerns say of its canary, its failures and its time left.
#pragma once

#include "core/fleet/model.h"

namespace ferry::fleet {

// "HOST: WHY" for each host that has failed in the job, and has been neither retried nor skipped.
std::vector<std::string> unresolved_failures(const Job& job);
// What an operator must deal with before the job can be resumed; empty if there is nothing.
std::string why_not_resumable(const Model& model, const Job& job);

// The most hosts that a roll could have under way, by its ceiling and by its hosts' spare memory.
// It is 1 for a roll without a canary, which does not start narrow.
double full_width(const Job& job);

// For an unfinished job, whose view has its counts and its bytes already.
void add_outlook(const Model& model, const Job& job, api::Job& view);

void add_job_concerns(const Model& model, api::CellStatus& status);

}  // namespace ferry::fleet
