// The API's picture of the status.
#pragma once

#include <vector>

#include "core/fleet/model.h"
#include "core/fleet/query.h"

namespace ferry::fleet {

// Lists leave out what is long, which `in_full` and `waiting` ask for.
// What the guest's host reports of the guest's process.
const wire::GuestCondition& condition_of(const Vm& vm);

api::Host view_of(const Model& model, const Host& host);
api::Vm view_of(const Model& model, const Vm& vm);
api::Migration view_of(const Model& model, const Migration& migration, bool in_full = false);
api::Job view_of(const Model& model, const Job& job, const Query& waiting = {.limit = 0});

std::vector<api::Host> list_hosts(const Model& model, const Query& query);
std::vector<api::Vm> list_vms(const Model& model, const Query& query);
std::vector<api::Migration> list_migrations(const Model& model, const Query& query);
std::vector<api::Job> list_jobs(const Model& model, const Query& query);

api::CellStatus status_of(const Model& model);

// The guests that a job has yet to start moving.
std::vector<const Vm*> waiting_guests(const Model& model, const Job& job);

}  // namespace ferry::fleet
