// When a job's ceiling is too low to share, its cells take turns. A cell's turn passes when it is
// through (jobs.cc), or when it stands idle for hosts that it can't take on. If it has work left,
// it asks for another turn.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Whether this leader has lately heard how the job's other parts stand.
// Only news tells of its other parts, and of what its patch has done in other cells.
bool needs_news(const Model& model, const Job& job);
bool has_news(const Model& model, const Job& job);
bool has_had_its_turn(const api::Job& part);
// Whether another cell may take over this one's share of the ceilings.
bool is_turn_awaited(const Job& job);
// In a restored roll, the hosts that other cells took down in turns which the store has forgotten.
// They count against this cell's share, so it may have to pass its turn to those cells.
uint32_t hosts_down_out_of_turn(const Job& job);

void take_turns(Model& model, const Job& job);

}  // namespace ferry::fleet
