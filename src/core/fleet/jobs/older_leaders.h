// A leader of 0.4 or earlier never writes a record's newer fields, and carries them along as they
// were. These bring such fields into line with the ones that it does write.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Such a leader keeps a halted roll's harm in `held`, where this one also shows doubts that pass.
// So this one signs what it writes there, and takes anything else for harm.
void sign_hold(Model& model, const Job& job);
void update_harm(Model& model, const Job& roll);

// Brings `untried_level` up to date on the hosts of the rolls that have ended.
void update_untried_levels(Model& model);

}  // namespace ferry::fleet
