#pragma once

#include <string>
#include <vector>

#include "programs/qemu/links/qmp.h"

// QEMU ends if a command changes a disk that it has given up. The handover's lock keeps libvirt's
// commands back, but is lost if libvirtd restarts. So each disk also gets a cover: an empty image
// that has the disk as its backing node. QEMU refuses to resize such a node, or to take or delete a
// snapshot of it. A cover needs no process of Ferry's, and the VM uses the disk as before.
namespace ferry::qemu::enrolled {

Result<> cover_disks(Qmp& qemu, const std::vector<std::string>& nodes);
// Removes what is left of that many covers.
Result<> uncover_disks(Qmp& qemu, uint64_t count);

}  // namespace ferry::qemu::enrolled
