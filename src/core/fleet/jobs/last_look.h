// A job completes only on evidence that the guests which it moved are alive. A host that has lost
// its power is merely silent, so each of their hosts must be heard once the work is done.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Call it at each step for as long as the job could complete. It gives up when a silent host's
// guests would be presumed lost.
bool awaits_last_look(Model& model, const Job& job);
// Names the guests that it still has no word of; empty if there are none.
std::string describe_unseen_guests(const Job& job);
// Whether a last look would have to wait just now.
bool has_guest_out_of_sight(const Model& model, const Job& job);

}  // namespace ferry::fleet
