// A roll tries its patch on one kind of hardware at a time, in all of its cells together. So
// firmware that is bad for every kind still costs the guests of only one canary.
//
// A cell *claims the trial* while it has a canary that has yet to pass, or has one ready and no
// earlier cell claims. It patches that one once the others must have heard, and none of them
// claims.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Whether the cell is to tell the others that it claims the trial. Call it at every step.
bool claim_trial(const Model& model, const Job& job);

// Whether a host of that kind may go down for its patch now. Ask this last: if it may, it does.
bool take_place(const Job& job, const std::string& hardware);

// Whether another cell's canary can't go on until this cell has passed its turn.
bool is_turn_needed_by_canary(const Job& job);

// Whether the host may have been the canary of a roll that the store has forgotten. A patch may be
// why it is off, so only an operator's word excuses it.
bool may_be_forgotten_canary(const Model& model, const Host& host);
// It does until its kind has passed.
bool counts_as_forgotten_canary(const Model& model, const Job& job, const Host& host);

}  // namespace ferry::fleet
