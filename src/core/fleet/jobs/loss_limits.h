// A policy's `never_split` and `max_lost_ms`. The source keeps them (migration/source_limit.cc).
// The leader counts a guest that can't move within them as unmovable.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Why no move of this guest can keep its limit, or catch up with its local disks, for now; empty if
// one may.
std::string why_over_limit(const Model& model, const Vm& vm);

// Why one at this rate would probably not, by how fast the guest wrote in its last move. A job
// tries all the same, since only a move can show that the guest has calmed down.
std::string why_likely_over_limit(const Model& model, const Vm& vm, const api::JobRequest& request,
                                  uint32_t mbit);

}  // namespace ferry::fleet
