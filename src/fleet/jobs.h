// A job's life, and its hosts' way through it. This reads status, and changes only intent.
#pragma once

#include <string>

#include "fleet/model.h"

namespace ferry::fleet {

bool covers(const api::JobRequest& request, const Host& host);

// A job takes in the hosts that it names as they appear, since an emptied store relearns them late.
void join_covering_job(Model& model, const Host& host);
Phase::Phase first_phase(const api::JobRequest& request, const Host& host);

// Whether a job has stopped waiting for a dead host. One being patched is expected to be off.
bool is_written_off(const Model& model, const Job& job, const Host& host);

void set_phase(Model& model, const Host& host, Phase::Phase phase);
void return_to_service(Model& model, const Host& host);
void note_patch(Model& model, const Host& host, const std::string& failure);

void set_state(Model& model, const Job& job, api::Job::State state, const std::string& reason = "");

// Asks both sides to give up. It has no effect once they are committed.
void abort_migration(Model& model, const Migration& migration, std::string reason);
// Agents never time a migration out, so the leader does, for those that have not committed.
void abort_stuck_migrations(Model& model);

// Takes the job and its hosts as far as they can go.
void advance(Model& model, const Job& job);

}  // namespace ferry::fleet
