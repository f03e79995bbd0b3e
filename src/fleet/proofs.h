// Carrying a completion proof (wire/proof.h) to a source that its destination can't reach. The
// source checks the proof itself, so nothing here has to be trusted or remembered.
#pragma once

#include <optional>

#include "fleet/inventory.h"

namespace ferry::fleet {

// The verdict that frees this image, if some copy of its guest reports the proof that it waits for.
std::optional<wire::Orders::Verdict> completion_of(const Vm& vm, const wire::GuestReport& image);

// Whether there is such a proof for the image that this migration's source has.
bool is_proven_complete(const Vm& vm, const Migration& migration);

}  // namespace ferry::fleet
