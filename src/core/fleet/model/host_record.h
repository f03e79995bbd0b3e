// How a host's holds and attempt are stored. Nothing else reads those fields of its record. Leaders
// of two releases take turns during an upgrade, and the older copies any field that it does not
// know without keeping it true. So a second form of the same facts could not be trusted.
#pragma once

#include "core/fleet/model/attempt.h"

namespace ferry::fleet {

HostIntent read_intent(const records::Host& record);
// Leaves the fields that are not intent as they are.
void write_intent(const HostIntent& intent, records::Host& record);

// For a host that has changed its cell. Of each thing that closes it, the later change holds.
void take_over_holds(const records::Host& from, records::Host& to);

}  // namespace ferry::fleet
