#pragma once

#include <string>

#include "base/fd.h"
#include "base/ids.h"
#include "base/result.h"
#include "wire/machine.pb.h"

namespace ferry::qemu {

// Opens a path that lies under one of the host's folders. No symbolic link may lead out of it.
Result<Fd> open_allowed(const wire::Hypervisor& host, const std::string& path, int flags);

// The same for a kernel, an initrd or a disk, which must be a plain file or a block device.
Result<Fd> open_vm_file(const wire::Hypervisor& host, const std::string& path, bool writable);

// Also refuses a qcow2 image that names another file, which could lie anywhere.
Result<Fd> open_disk(const wire::Hypervisor& host, const wire::Machine::Disk& disk);

// Does any QEMU, on any host that shares the file's locks, have this disk open for writing?
bool has_writer(const Fd& disk);

// Each copy of a VM marks its disks with a lock of its own, which lasts while `disk` is open. The
// next copy looks for that mark, to know that it has opened the very same file.
Result<> mark_disk(const Fd& disk, const VmId& vm, Generation generation);
bool has_mark(const Fd& disk, const VmId& vm, Generation generation);

}  // namespace ferry::qemu
