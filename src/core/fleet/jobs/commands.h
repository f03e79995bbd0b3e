#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// A command that is refused changes nothing.
api::Reply carry_out(Model& model, const api::Command& command);

}  // namespace ferry::fleet
