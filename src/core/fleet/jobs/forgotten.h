// A store that was restored, emptied or put back on old disks has forgotten things. Each host keeps
// what concerns it, so that the leader can stay on the safe side.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Call it when a leader first believes a host, before that is given any order.
void recall_forgotten(Model& model, const Host& host);
// Cordons the host, if an operator closed it at that date and the store knows of nothing as late.
void recall_closing(Model& model, const Host& host, uint64_t closed_at);

// The latest change of its labels, as a host keeps it.
wire::Relabelling relabelling_of(const Vm& vm);
bool is_proven_lost(const Vm& vm);  // and no image is left to tell of it
wire::Past::End end_of(const Vm& vm);

}  // namespace ferry::fleet
