#pragma once

#include <sys/types.h>

#include <string>

#include "base/result.h"

namespace ferry::qemu::enrolled {

// When a QEMU that plain libvirt started ends, libvirt gives its files to root, though the VM then
// uses them on another host. QEMU opens a disk anew in each handover, so the VM could neither leave
// that host nor go on there. This fails if any file would then be closed to QEMU's user, or
// to this process's.
// `local_xml` is from libvirt::local_xml().
Result<> check_disk_owners(const std::string& local_xml);

// Who must be able to read a file, and whether to write it too.
struct Access {
  uid_t user;
  gid_t group;
  bool writes;
};

// Whether a file's ACL, as an NFSv4 client shows it, allows that whoever owns the file.
bool nfs4_acl_allows(std::string_view acl, Access access);

}  // namespace ferry::qemu::enrolled
