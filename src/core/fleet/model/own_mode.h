#pragma once

#include <optional>
#include <string>

#include "core/fleet/model/compatibility.h"

namespace ferry::fleet {

// Nothing if its host decides whether it can move in hybrid mode. Otherwise why it can't, or empty
// if it can on any host.
std::optional<std::string> own_no_hybrid(const wire::GuestCondition& condition,
                                         const wire::VmSpec& spec);

}  // namespace ferry::fleet
