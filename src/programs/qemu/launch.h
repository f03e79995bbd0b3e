#pragma once

#include <vector>

#include "programs/guest/record.h"
#include "programs/qemu/child.h"
#include "programs/qemu/tap.h"
#include "wire/control.pb.h"

namespace ferry::qemu {

enum class Origin {
  kBoot,
  kIncoming,  // from a Ferry migration: its pages come through a userfaultfd
  kAdoption,  // from another QEMU's own migration
};

// A QEMU whose vCPUs have not run, and our ends of its devices.
struct Launched {
  struct Disk {
    std::string path;
    bool writable;
    Fd file;  // opened apart from QEMU's, so that QEMU's locks show through it
  };

  Child child;
  Fd monitor;
  Fd console;
  Fd guest_agent;  // absent unless the machine has one
  std::vector<Tap> taps;
  std::vector<Disk> disks;
  // QEMU begins to save video memory while the VM runs, and under TCG it may miss writes to it.
  bool must_stop_before_saving;
};

// The one place where a machine's description becomes QEMU's arguments. The description must have
// been pinned. Its RAM is the file `image_fd`.
Result<Launched> launch(const HostSettings& settings, const wire::VmSpec& spec,
                        const guest::Identity& identity, int image_fd, Origin origin);

}  // namespace ferry::qemu
