#pragma once

// What a running domain has against a move, and needs of a host, beside the host's policy.
// Nothing here changes the domain, or asks its QEMU.

#include <string>
#include <vector>

#include "programs/qemu/checks/host_cpu.h"

namespace ferry::qemu {

// Among a VM's needs and a host's offers.
constexpr const char* kCheckpointsFollow = "a Ferry that carries checkpoints";
constexpr const char* kCachedDisksMove = "a Ferry that takes cached disks";

// `running` is from as_it_runs(). It fails if libvirt does not say.
Result<std::vector<std::string>> find_hindrances(const libvirt::Handle& domain,
                                                 const std::string& running);

// `host_cpu` is null unless the domain has its host's own CPU.
wire::Machine needs_of(const Description& description, const HostCpu* host_cpu);

}  // namespace ferry::qemu
