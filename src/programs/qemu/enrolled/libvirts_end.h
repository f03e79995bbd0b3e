#pragma once

#include <list>

#include "io/memory/foreign_ram.h"
#include "programs/qemu/links/keeper.h"

namespace ferry::qemu::enrolled {

// libvirtd's end of its connection to a QEMU.
//
// If libvirtd restarts while QEMU is slow to obey a command, the answer goes to the new libvirtd,
// which takes the monitor for broken and ends the VM. But QEMU accepts no connection while the old
// one is open. So a keeper has a copy of this end, until libvirtd has ended and QEMU owes no
// answer.
class LibvirtsEnd {
 public:
  static constexpr const char* kKeepersCommand = "keep-monitor";

  // For each new libvirtd. False if none is connected, or if we may not look into it. The
  // keeper writes its kLastStatusEvent to `events`.
  bool keep(const memory::ForeignRam& qemu, const HostSettings& host, const Fd& events);
  // Whether that is worth another call, since a keeper has ended. It says so once for each.
  bool has_lost_a_keeper();
  // The keeper's whole work.
  static void serve();

 private:
  std::list<Keeper> keepers_;
};

}  // namespace ferry::qemu::enrolled
