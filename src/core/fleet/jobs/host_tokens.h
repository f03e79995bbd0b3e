// What a token may do that is good for one host: an orchestrator's part on that host has one. The
// leader judges this, since only it knows where a guest is at the moment of the command.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// Also true if the command has no such token, or if its guest or move does not exist.
bool is_within_its_token(const Model& model, const api::Command& command);

}  // namespace ferry::fleet
