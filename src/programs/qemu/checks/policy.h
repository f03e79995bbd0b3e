#pragma once

// Which domains a host takes. A domain's XML can name any file or program, and may come from
// another host, so whatever is not known to be harmless is refused.

#include <string>
#include <string_view>
#include <vector>

#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/host_settings.h"
#include "wire/machine.pb.h"

namespace ferry::qemu {

constexpr std::string_view kRisk = "risk";  // a kind of need, as in wire::feature()

// Every reason why the domain can't move safely, or why this host does not allow it.
std::vector<std::string> find_obstacles(const std::string& xml, const HostSettings& host);
// Only the latter, for a definition: what it has for its next start hinders no move before that.
std::vector<std::string> find_forbidden(const std::string& xml, const HostSettings& host);

// Both, for a domain as Ferry would run it.
std::vector<std::string> find_obstacles(const Description& description, const HostSettings& host);

// May the domain of this name use that file? No symbolic link may lead out of the host's folders.
bool allows_file(const HostSettings& host, const std::string& domain, const std::string& file);

// Adds the folders and devices that a host must allow, for the domain to pass its policy.
void add_policy_needs(const std::string& xml, wire::Machine& machine);

}  // namespace ferry::qemu
