// The commands that change a job while it runs.
#pragma once

#include "core/fleet/model.h"

namespace ferry::fleet {

// Pauses, resumes or cancels a job.
api::Reply steer(Model& model, const Job& job, api::Job::State state);
api::Reply change_job(Model& model, const Job& job, const api::Command::ChangeJob& command);
api::Reply retry_host(Model& model, const Host& host);
api::Reply skip_host(Model& model, const Host& host);
api::Reply abort_move(Model& model, const std::string& id);

// These come from the leaders of the job's other cells, and may be repeated.
api::Reply release_job(Model& model, const Job& job);
api::Reply end_wait_for_canary(Model& model, const Job& job, bool passed);
api::Reply find_halt(Model& model, const Job& job);
api::Reply halt_with_other_cell(Model& model, const Job& job, const api::Command::HaltJob& command);

}  // namespace ferry::fleet
