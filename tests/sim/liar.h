// What an attacker with one host's key adds to that host's reports. The lies are about guests that
// the host has had no part in.
#pragma once

#include <set>

#include "core/fleet/cell.h"
#include "tests/sim/machine.h"

namespace ferry::sim {

// The attacker knows the ids of the guests in `known_ids`. Of the rest it knows only the names, and
// makes up ids. The report has nothing but the false claims.
wire::Report invent_claims(World& world, const Machine& liar, const fleet::Cell& leader,
                           const std::set<std::string>& known_ids);

inline bool is_made_up(std::string_view id) { return id.starts_with("made-up-"); }

}  // namespace ferry::sim
