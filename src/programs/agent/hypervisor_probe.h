#pragma once

#include <functional>

#include "programs/agent/runtime.h"
#include "wire/machine.pb.h"

namespace ferry::agent {

// Asks ferry-qemu what this host offers to real VMs, now and every so often, because QEMU may be
// upgraded, or a right granted, while the agent runs. Nothing waits for the answer: an agent that
// restarts has pages to serve first. On the host's thread only.
void probe_hypervisor(Runtime& runtime, const std::function<void(wire::Hypervisor)>& on_answer);

}  // namespace ferry::agent
