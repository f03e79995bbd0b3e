// For how long a job whose guests fit nowhere waits, before it says so. Room may be away only for a
// while: on a host that is not steady, or taken twice by a guest that is moving.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

bool has_waited_for_room(const Model& model, const Job& job, bool is_stuck);

}  // namespace ferry::fleet
