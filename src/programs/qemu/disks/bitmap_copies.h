#pragma once

#include "programs/qemu/links/qmp.h"

namespace ferry::qemu {

// A QEMU that takes a qcow2 image over marks its backup bitmaps as in use. If a destination's is
// then ended, the source's finds that mark and no longer trusts them. So a source keeps a copy of
// each in its QEMU's memory during a handover, while libvirt's lock keeps backups away.
class BitmapCopies {
 public:
  // Copies `may_exist` already if an earlier process has ended in a handover.
  explicit BitmapCopies(bool may_exist = false) : may_exist_(may_exist) {}

  // Before the VM stops.
  Result<> make(Qmp& qemu);
  // Once QEMU has its disks back. Replaces each spoilt bitmap, and drops the copies. Those note the
  // VM's writes too, so it may run meanwhile.
  void restore(Qmp& qemu);
  // Call it now and then while the VM runs, since a block job makes restore() wait.
  void finish_restoring(Qmp& qemu);

 private:
  bool may_exist_;
  bool is_put_off_ = false;
};

}  // namespace ferry::qemu
