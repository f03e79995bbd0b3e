// One cell's share of where a job's time went, from the figures that the Timekeeper keeps.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// It takes time in proportion to the cell's hosts, unless the job's timing is sealed.
timing::Part part_of(const Model& model, const Job& job);

bool is_of(const Job& job, const timing::HostTime& time);

// Adds the figures that only the move's source knows. For one in flight, give it copies.
void weigh_move(const Model& model, const Job& job, const Migration& move, timing::Part& part,
                timing::HostTime& source, timing::HostTime& destination);

}  // namespace ferry::fleet
