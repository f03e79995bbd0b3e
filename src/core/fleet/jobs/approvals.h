// A VM that belongs to an orchestrator moves only when that has approved the move, whichever job
// has planned it. Its destination hears of the move only afterwards, as with the operator's
// command, which comes next.
//
// Nothing of this is stored. A new leader aborts every move that its predecessor had not released,
// so no election can let one pass unapproved.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// For a move that has just been planned.
void seek_orchestrators_approval(Model& model, const Migration& migration);
// The orchestrator can answer now, since the source has offered the VM's XML.
bool awaits_orchestrator(const Migration& migration);

api::Reply show_offer(Model& model, const std::string& id);
api::Reply approve_move(Model& model, const api::Command::ApproveMigration& approval);
// The job tries other hosts first, and does not fail for this.
api::Reply refuse_move(Model& model, const api::Command::RefuseMigration& refusal);
// Takes a long silence for a refusal.
void abort_unanswered_moves(Model& model);

// Makes every host that the orchestrator has not named a last resort for the guest.
void add_preferences(const Model& model, const Vm& vm, Layout::Guest& guest);

// A real VM's live XML, which its source reports soon after it has taken the offer.
std::string_view offered_domain(const Migration& migration);

}  // namespace ferry::fleet
