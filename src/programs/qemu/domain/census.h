#pragma once

#include "programs/qemu/links/host_settings.h"

namespace ferry::qemu {

// Answers an agent's questions about the active domains (wire/census.proto), until the agent ends.
// It only reads. False if descriptor 3 is no socket.
bool serve_census(const HostSettings& host);

// From the moment that libvirt begins to restore it, until it runs or has failed to.
bool is_being_restored(const HostSettings& host, const std::string& domain);

}  // namespace ferry::qemu
