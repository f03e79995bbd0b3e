#pragma once

// An incremental backup rests on a checkpoint, which is a bitmap in each qcow2 image and a record
// that only one host's libvirt has. The bitmaps stay with the disks, and this carries the records.

#include <string>

#include "programs/qemu/links/libvirt.h"

namespace ferry::qemu::checkpoints {

// An element for each, parents first. Empty if the domain has none.
Result<std::string> describe(const libvirt::Handle& domain);

// Gives libvirt those records, and touches no bitmap. It may be repeated, and waits for any job.
Result<> redefine(const libvirt::Handle& domain, const std::string& described);

}  // namespace ferry::qemu::checkpoints
