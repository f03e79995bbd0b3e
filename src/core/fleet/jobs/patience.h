// For how long a job whose guests fit nowhere waits, before it says so. Room may be away only for a
// while: on a host that is not steady, or taken twice by a guest that is moving.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// What the plan for a waiting guest says to this job. One that was made for another job with fewer
// hosts to choose from says nothing: that job will move the guest, or end.
Wait wait_for(const Model& model, const Job& job, const Vm& vm);

bool has_waited_for_room(const Model& model, const Job& job, bool is_stuck);

}  // namespace ferry::fleet
