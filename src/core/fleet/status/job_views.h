// What a job's view and the list of concerns say of its canary and its failures.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Joins those that are not empty.
std::string sentences(std::vector<std::string> parts);
// Whether that cell's part of a job has no more to do.
bool is_through(const api::Job& part);
// Whether a guest may run on it, or is in a move to or from it, whichever job began that move.
bool has_guests(const Model& model, const Host& host);
// Whether the host has failed in its job, and has been neither retried nor skipped.
bool is_unresolved(const Host& host);
Duration soak_left(const Model& model, const Job& job, const Host& host);
// How long a roll must still watch the hosts that it has patched.
Duration watch_left(const Model& model, const Job& job);
Duration watch_left(const Model& model, const Job& job, const Host& host);

// These are empty unless the job must halt: for its failed hosts, or for any reason.
std::string why_too_many_failed(const Job& job);
std::string why_halt(const Model& model, const Job& job);
// What an operator must deal with before the job can be resumed; empty if there is nothing.
std::string why_not_resumable(const Model& model, const Job& job);

// "2 guests lost, 1 guest left sick"; empty if the job has harmed none.
std::string describe_harm(const api::Job::Vms& guests);

// For an unfinished job, whose view has its counts and its bytes already.
void add_outlook(const Model& model, const Job& job, api::Job& view);

void add_job_concerns(const Model& model, api::CellStatus& status);

// Infinite if its window has no end.
double window_left_s(const Model& model, const Job& job);
// Whether its longest patch so far, in any cell, would outlast its window if it began now. Until
// one has been timed, that goes by the patch deadline.
bool lacks_time_to_patch(const Model& model, const Job& job, double after_s = 0);
uint32_t longest_allowed_patch_s(const Job& job);
std::string why_no_first_patch(const Job& job);
// How far a host that has gone down for its patch has come.
api::Canary::State canary_state_of(const Host& host);
// Why the host that the job names can get no guest, whatever room it has; empty if it can.
std::string why_destination_is_closed(const Model& model, const Job& job);

}  // namespace ferry::fleet
