#pragma once

#include <optional>
#include <string>

#include "io/memory/foreign_ram.h"

namespace ferry::qemu::enrolled {

// libvirtd's end of its connection to a QEMU.
//
// If libvirtd restarts while QEMU is slow to obey a command, the answer goes to the new libvirtd,
// which takes the monitor for broken and ends the VM. But QEMU accepts no connection while the old
// one is open. So each of our commands is given with a copy of this end in hand.
class LibvirtsEnd {
 public:
  // Nothing if no libvirtd is connected, or if we may not look into it.
  static std::optional<LibvirtsEnd> find(const memory::ForeignRam& qemu);

  // None once libvirtd has closed it.
  Fd copy() const;
  // For a command whose answer did not reach us. A thread keeps that copy until libvirtd has ended
  // and QEMU owes no answer.
  void keep_until_answered(Fd copy) &&;

 private:
  Fd libvirtd_;  // a pidfd
  int number_ = -1;
  std::string path_;  // of the monitor
};

}  // namespace ferry::qemu::enrolled
