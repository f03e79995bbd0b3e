#pragma once

// Rules about real VMs that agents, the API and the planner share. Nothing here does I/O.

#include <string>

#include "base/result.h"
#include "base/units.h"
#include "wire/control.pb.h"

namespace ferry::wire {

constexpr size_t kMaxDomainBytes = 48 * kKiB;
// It can grow later, through libvirt. A leader refuses a whole report that has more than this.
constexpr size_t kMaxLiveDomainBytes = kMiB;

// The kinds of thing that a VM needs and a host offers, and the name of one such thing.
constexpr std::string_view kDomainType = "domain type";
constexpr std::string_view kMachineType = "machine type";
constexpr std::string_view kCpuModel = "CPU model";
constexpr std::string_view kBridge = "bridge";
std::string feature(std::string_view kind, std::string_view name);

// The memory, vCPUs and needs of a domain, from libvirt's XML for it.
Result<VmSpec> outline_domain(const std::string& xml);

// The spec of a real VM that uses these bridges instead. There are spaces between their names.
VmSpec with_bridges(VmSpec spec, const std::string& bridges);

// Could that host run the VM, as far as its report can tell? Any host can run a model.
Result<> can_run(const Hypervisor& host, const VmSpec& spec);

}  // namespace ferry::wire
