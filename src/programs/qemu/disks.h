#pragma once

#include <string>
#include <vector>

#include "base/fd.h"
#include "base/ids.h"
#include "base/result.h"

namespace ferry::qemu {

// Those of a domain's disks that are plain files, opened apart from QEMU so that its locks show.
// Block devices and network disks have no locks that two hosts share, and are taken on trust.
class Disks {
 public:
  static Result<Disks> open(const std::string& domain_xml);

  // A source marks its disks with a lock of its own, which lasts as long as this object. The
  // destination looks for that mark, to know that it has opened the very same files.
  // It fails if a path no longer leads to the file that this QEMU has open.
  Result<> mark(const VmId& vm, Generation generation, pid_t qemu) const;
  // A reason for each disk that lacks it.
  std::vector<std::string> find_unmarked(const VmId& vm, Generation generation) const;

  // The path of a writable disk that some QEMU, on any host, has open for writing; or of one that
  // none has. Empty if there is no such disk.
  std::string find_locked(bool locked) const;

 private:
  struct Disk {
    std::string path;
    bool exclusive;
    Fd file;
  };

  std::vector<Disk> disks_;
};

}  // namespace ferry::qemu
