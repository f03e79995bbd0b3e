#pragma once

// Paths in a domain whose meaning each host must work out for itself.

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "programs/qemu/links/host_settings.h"

namespace ferry::qemu {

// Whether it is on a kind of file system that only one kernel can mount.
bool is_local(const std::filesystem::path& folder);

// The domain, with the path of each disk that it names by a pool and a volume. libvirt ignores that
// path, and our checks take it as they do any other disk's. It asks libvirt only if there is one.
Result<std::string> with_volume_paths(const HostSettings& host, const std::string& domain_xml);

// Each host's libvirt binds a domain's Unix sockets, and removes them when its copy ends. So they
// must not be in a folder that the hosts share. These give a reason for each that may be. A source
// goes by the file system, and a destination also refuses a socket that is there already.
std::vector<std::string> find_shared_sockets(const std::string& domain_xml);
std::vector<std::string> find_taken_sockets(const std::string& domain_xml);

// For both hosts. libvirt 9.0 erases the TPM state of a copy whose migration fails, even in a
// folder that it shares with the source.
Result<> check_tpm_state_is_local(const std::string& domain_xml);

}  // namespace ferry::qemu
