// A network or a frozen controller can hold a request until its client has given up, and has asked
// for something else. So each command says how early its request may have been sent, and is refused
// if another request about the same host, guest or job has been handled since. A new leader doesn't
// know what the last one handled, so it refuses all that may have been sent before its term.
// The API refuses some requests by itself. It tells the leaders, which then refuse earlier copies.
#pragma once

#include "core/fleet/model/model.h"

namespace ferry::fleet {

// A command that has no fence is simply carried out.
api::Reply carry_out_unless_overtaken(Model& model, const api::Command& command);

api::Reply refuse_as_overtaken();

}  // namespace ferry::fleet
