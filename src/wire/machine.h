#pragma once

// Rules about real VMs that agents, the API and the planner share. Nothing here does I/O.

#include <optional>
#include <string>

#include "base/result.h"
#include "wire/control.pb.h"

namespace ferry::wire {

constexpr size_t kMaxMachineBytes = 3072;

// Is the machine well formed? The fields that pin_machine() fills in may be empty. A model guest
// has no machine, and always passes.
Result<> check_machine(const VmSpec& spec);

// Fills in what the user left open, from what the VM's first host offers. A MAC address follows
// from the VM's id. A model guest is returned as it is.
Result<VmSpec> pin_machine(VmSpec spec, const Hypervisor& host);

// Could that host run the VM, as far as its report can tell? Whether the files exist there is
// found when the VM's process starts, which is still before its source stops it.
Result<> can_run(const Hypervisor& host, const VmSpec& spec);

// The allowed folder that a path lies under, judging by the text alone.
std::optional<std::string> allowed_folder_of(const Hypervisor& host, const std::string& path);

// The PCI slot of the guest agent's channel. No other device may take it.
constexpr uint32_t kGuestAgentSlot = 30;

}  // namespace ferry::wire
