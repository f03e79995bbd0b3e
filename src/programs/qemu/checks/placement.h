#pragma once

// What the agent has arranged for a VM's memory and pins. Both files are in the guest's folder.

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "wire/numa.pb.h"

namespace ferry::qemu {

struct Description;

constexpr const char* kPlacementFile = "placement";
// Appears once the agent has tried to get a new VM's huge pages. It is empty, or says what failed.
constexpr const char* kReservedFile = "reserved";

// Fails unless the domain has the regions that the agent has reserved.
Result<wire::Placement> read_placement(const std::filesystem::path& folder, const std::string& xml,
                                       const std::filesystem::path& meminfo = "/proc/meminfo");

// The same domain and definition, with this host's CPUs and nodes.
Description repinned(Description description, const wire::Placement& placement);

// Whether a new VM has the huge pages that it asks for; nothing while the agent is at work. A VM
// that ran sooner would take memory from outside the pools.
std::optional<Result<>> find_huge_pages(const std::filesystem::path& folder,
                                        const wire::Placement& placement);

}  // namespace ferry::qemu
