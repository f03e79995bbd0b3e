#pragma once

#include <functional>
#include <string>
#include <vector>

#include "programs/qemu/links/qmp.h"

// QEMU ends if a command changes a disk that it has given up. The handover's lock keeps libvirt's
// commands back, but is lost if libvirtd restarts, and QEMU's dirty log may give the disks up
// without it. So each disk also gets a cover: an empty image that has the disk as its backing node.
// QEMU refuses to resize such a node, or to take or delete a snapshot of it. A cover needs no
// process of Ferry's, and the VM uses the disk as before.
namespace ferry::qemu {

class DiskCovers {
 public:
  // `count` is the most that may exist. `note` stores it, for a QEMU that outlives this process.
  DiskCovers(Qmp& qemu, uint64_t& count, std::function<Result<>()> note)
      : qemu_(qemu), count_(count), note_(std::move(note)) {}

  // It does nothing if these very nodes have theirs already.
  Result<> put_on(const std::vector<std::string>& nodes);
  // Also what is left of an earlier process's.
  Result<> take_off();
  bool may_exist() const { return count_ > 0; }

 private:
  Qmp& qemu_;
  uint64_t& count_;
  const std::function<Result<>()> note_;
  std::vector<std::string> covered_;
};

}  // namespace ferry::qemu
