// The commands that change a job while it runs.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Pauses, resumes or cancels a job.
api::Reply steer(Model& model, const Job& job, api::Job::State state);
// A pause or a resumption with its number (api::Job::steering). After a later one it does nothing.
api::Reply steer_in_turn(Model& model, const Job& job, api::Job::State state, uint64_t number);
api::Reply change_job(Model& model, const Job& job, const api::Command::ChangeJob& command);
api::Reply retry_host(Model& model, const Host& host);
api::Reply skip_host(Model& model, const Host& host);
api::Reply abort_move(Model& model, const std::string& id);

// The controller passes on what the job's other cells show, again and again.
api::Reply hear_other_cells(Model& model, const Job& job, const api::Command::JobNews& news);

}  // namespace ferry::fleet
