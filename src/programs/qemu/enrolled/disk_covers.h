#pragma once

#include <string>
#include <vector>

#include "programs/qemu/enrolled/notes.h"
#include "programs/qemu/links/qmp.h"

// QEMU ends if a command changes a disk that it has given up. The handover's lock keeps libvirt's
// commands back, but is lost if libvirtd restarts. So each disk also gets a cover: an empty image
// that has the disk as its backing node. QEMU refuses to resize such a node, or to take or delete a
// snapshot of it. A cover needs no process of Ferry's, and the VM uses the disk as before.
namespace ferry::qemu::enrolled {

class DiskCovers {
 public:
  DiskCovers(Qmp& qemu, Notes& notes) : qemu_(qemu), notes_(notes) {}

  // It does nothing if these very nodes have theirs already.
  Result<> put_on(const std::vector<std::string>& nodes);
  // Also what is left of an earlier process's.
  Result<> take_off();
  bool may_exist() const { return notes_.covers > 0; }

 private:
  Qmp& qemu_;
  Notes& notes_;
  std::vector<std::string> covered_;
};

}  // namespace ferry::qemu::enrolled
