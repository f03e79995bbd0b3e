// How a roll widens across cells. A *place* lets one host be unproven. A cell earns places by the
// hosts that it proves, and lends some to the cells that have yet to prove a host of that kind.
// Those get one each, in the order of the job's cells.
//
// A lender knows of its proof before any other cell does, and holds back what it lends. A cell
// takes a place only once the others must have heard that it wants one.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// The other cells' news comes twice a second.
constexpr Duration kNewsTakes = 1500ms;  // there and back

const api::Canary::Places& places_of(const api::Job& part, const std::string& hardware);
uint32_t places_wanted_elsewhere(const Job& job, const std::string& hardware);

// For a cell that has proven no host of that kind: whether one of the lent places is its own. Call
// it at every step, since it notes since when the cell has wanted one.
bool borrow_place(const Model& model, const Job& job, const api::Canary::Places& own);

// A leader of 0.4 lends nothing, and expects every cell to go on by its proof.
bool is_proven_by_older_leader(const Job& job, const std::string& hardware);

}  // namespace ferry::fleet
