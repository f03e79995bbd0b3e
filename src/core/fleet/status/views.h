// The API's picture of the status.
#pragma once

#include <vector>

#include "core/fleet/model/model.h"
#include "core/fleet/query.h"

namespace ferry::fleet {

// What the guest's host reports of the guest's process.
const wire::GuestCondition& condition_of(const Vm& vm);
// A model's, or those that a real VM has now. They have no blocks if there are none.
const wire::LocalDisks& local_disks_of(const Vm& vm);
// Its memory, and the data on those disks.
uint64_t pages_to_send(const Vm& vm);
// Its spec, with what it needs now if its host has said so.
wire::VmSpec rewired_spec_of(const Vm& vm);
// Why a move that has sent every page does not end; empty if it is not held up in that way.
std::string why_unfinished(const Migration& migration);

// Lists leave out what is long, which `in_full` and `waiting` ask for.
api::Host view_of(const Model& model, const Host& host);
api::Vm view_of(const Model& model, const Vm& vm);
api::Migration view_of(const Model& model, const Migration& migration, bool in_full = false);
api::Job view_of(const Model& model, const Job& job, const Query& waiting = {.limit = 0});
api::CellStatus status_of(const Model& model);  // cell_status.cc

// The guests that a job has yet to start moving.
std::vector<const Vm*> waiting_guests(const Model& model, const Job& job);
std::vector<const Vm*> page_of_waiting(const Model& model, const Job& job, const Query& page);

}  // namespace ferry::fleet
