// A patch is the same on every host, so what speaks against it holds every roll of its level,
// whichever roll or cell has seen that.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Halts the roll, and keeps its patch in doubt until it is resumed.
void halt_for_harm(Model& model, const Job& roll, const std::string& why);

// A host that is not the roll's can't fail in it. So the roll halts once such hosts, or other
// rolls, have held it for as long as one of its own hosts could. `why` is empty while none holds
// it.
void limit_hold_from_outside(Model& model, const Job& roll, const std::string& why);

// What another roll of its level has against the patch in this cell; empty if none has anything.
std::string doubt_of_other_rolls(const Model& model, const Job& roll);
std::string as_doubt_of(const api::Job& other_roll);

// For the rolls that have no part here. Of the unwell hosts, it names one for each level.
std::vector<api::PatchTrouble> troubles_with_patches(const Model& model);
// Halts the roll for a loss among them. Returns why the others hold it, if they do.
std::string heed_troubles(Model& model, const Job& roll, const api::Command::JobNews& news);

// For a host that has left its cell, whose `jobs` those are. Nothing else tells the next cell that
// its patch was cut short, or has halted a roll.
void take_over_doubts(const records::Host& from, const std::vector<api::Job>& jobs,
                      records::Host& to);

// The levels of the rolls that ended while they were held, and that no later roll has cleared.
std::set<std::string> uncleared_levels(const Model& model);

}  // namespace ferry::fleet
