#pragma once

#include "programs/qemu/domain/domain.h"
#include "programs/qemu/enrolled/notes.h"
#include "programs/qemu/links/qmp.h"

namespace ferry::qemu::enrolled {

// Enrols the running domain, unless an earlier process has. If Ferry could not move it, this fails
// with the reason, and leaves the domain as it was.
Result<Notes> admit(const HostSettings& host, const guest::Identity& identity, Domain& domain,
                    Qmp& monitor, bool owners_stay);

// The first of those checks. It only reads, and gives what the host's policy is to judge.
Result<Description> describe_candidate(const HostSettings& host, const libvirt::Handle& domain);

// What a domain must meet beside the host's policy, since Ferry did not choose how its disks were
// opened. A disk may be plugged in later, so each offer looks again.
Result<> check_plain_disks(const HostSettings& host, const std::string& local_xml,
                           bool owners_stay);

Result<std::string> local_xml_of(const Domain& domain);

}  // namespace ferry::qemu::enrolled
