#pragma once

#include "programs/qemu/links/host_settings.h"

namespace ferry::qemu {

// Answers an agent's questions about the active domains (wire/census.proto), until the agent ends.
// It only reads. False if descriptor 3 is no socket.
bool serve_census(const HostSettings& host);

}  // namespace ferry::qemu
