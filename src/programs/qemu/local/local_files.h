#pragma once

// Which of a domain's disks are on this host's own storage, and so must be copied when it moves.
// See docs/internals/disks.md. Any call may hang with that storage, and none touches it for a host
// that has no pool.

#include <filesystem>
#include <string>

#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/links/host_settings.h"
#include "wire/disks.h"

namespace ferry::qemu {

// It is in a pool and on that pool's file system, or is among the host's local-devices.
bool is_local_disk(const HostSettings& host, const std::string& path);

// Of the live domain, in the order of its XML. It has no files if the domain has none. It fails if
// they can't be moved.
Result<wire::LocalDisks> find_local_files(const HostSettings& host, const Description& description);

// The same text, without the sources of those disks in its first domain. What is left is for the
// checks of shared storage.
std::string without_files(const std::string& xml, const wire::LocalDisks& local);
Description without_files(Description description, const wire::LocalDisks& local);

// Promise 6: fails if a move has left one of the domain's disks stale or in doubt.
Result<> check_none_stale(const HostSettings& host, const std::string& domain_xml);

// For a destination, whose agent tells it these two things by files in the guest's folder: which
// disks it is bringing, and that they are at their paths. The wait has no limit, since the agent
// ends this process if the move ends.
Result<wire::LocalDisks> read_arriving_files(const std::filesystem::path& folder);
void await_arriving_files(const std::filesystem::path& folder);

// libvirt makes paths with "..", from the relative name of a backing file.
std::string normal_path(const std::string& path);

}  // namespace ferry::qemu
