#pragma once

// Rules about real VMs that agents, the API and the planner share. Nothing here does I/O.

#include <pugixml.hpp>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "wire/control.pb.h"

namespace ferry::wire {

constexpr size_t kMaxDomainBytes = 48 * kKiB;
// It can grow later, through libvirt. A leader refuses a whole report that has more than this.
constexpr size_t kMaxLiveDomainBytes = kMiB;
constexpr size_t kMaxMachineBytes = 2 * kKiB;  // so that a spec fits in a migration's record

// The kinds of thing that a VM needs and a host offers, and the name of one such thing.
constexpr std::string_view kDomainType = "domain type";
constexpr std::string_view kMachineType = "machine type";
constexpr std::string_view kCpu = "CPU";
constexpr std::string_view kCpuModel = "CPU model";
constexpr std::string_view kCpuFeature = "CPU feature";
constexpr std::string_view kProcessor = "processor";
constexpr std::string_view kTpm = "kind of TPM";
constexpr std::string_view kMemoryLayout = "memory layout";
constexpr const char* kInRegions = "NUMA nodes, DIMMs or huge pages";
constexpr std::string_view kBridge = "bridge";
constexpr std::string_view kDevice = "device";  // one that only vm-devices allows
constexpr std::string_view kFolder = "folder";  // its name ends in a slash
std::string feature(std::string_view kind, std::string_view name);

// Drops comments, and text that is only white space, except in what a domain's <metadata> holds.
pugi::xml_parse_result load_xml(pugi::xml_document& document, const std::string& xml);
// Fails, with the line and the cause, unless the text is XML that has a <domain>.
Result<pugi::xml_document> parse_domain(const std::string& xml);

// In the form that libvirt writes. Empty if it has none.
std::string uuid_of(const std::string& xml);

// The memory, vCPUs and needs of a domain that is to be created or enrolled, from its XML.
Result<VmSpec> outline_domain(const std::string& xml);

// The needs of a domain that runs. Those of its definition follow it, and add only their bridges.
Machine outline_running(const pugi::xml_document& live_and_definition);

// The spec of a real VM, with what it needs by the word of the host that runs it.
VmSpec as_it_runs(VmSpec spec, const GuestCondition& condition, const Hypervisor& host);

// For people: the same machine, with its CPU among its needs. can_run() judges both alike.
Machine spell_out(const Machine& machine);

// Could that host run the VM, as far as its report can tell? Any host can run a model.
Result<> can_run(const Hypervisor& host, const VmSpec& spec);

}  // namespace ferry::wire
