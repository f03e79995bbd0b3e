#pragma once

#include "base/result.h"
#include "programs/qemu/links/domain_xml.h"
#include "programs/qemu/messages.pb.h"

namespace ferry::qemu {

// A source offers its VM, which runs on.
enum class Offer {
  kLook,      // before QEMU is asked about its files
  kDescribe,  // the description is made
  kRemember,  // what must not change before the stop. A VM that is held already skips this
};

// A source stops its VM. Each step's own work is the driver's, and follows the participants'.
enum class Stop {
  kGiveUp,   // libvirt can no longer define the domain
  kLock,     // nor change it in any other way
  kCompare,  // so what is as offered now stays so
  kSave,     // the VM stops, and QEMU gives its disks up
  kHold,     // QEMU is frozen, and the VM may run elsewhere at any moment
};

// A source takes its VM back. Each step may be repeated, and may follow a stop that got nowhere.
enum class Undo {
  kThaw,       // before QEMU is thawed
  kRun,        // before the VM runs
  kDisksBack,  // QEMU has its disks again, and libvirt is still locked
  kKeep,       // the domain is this host's again
};

// A destination finishes the handover.
enum class Finish {
  kPrepare,  // while the VM still runs on its source
  kCompare,  // the state has come
  kLoad,     // QEMU is about to load it
  kLoaded,   // QEMU has, and is frozen. After this the source can't take the VM back
  kRunning,  // the VM has run here. It is repeated, and must not wait
};

// Something besides RAM and devices that has to follow a VM to its next host. It acts at the steps
// that concern it, and a failure refuses the move.
class Participant {
 public:
  virtual ~Participant() = default;

  virtual Result<> offer(Offer /*step*/, Description& /*description*/) { return {}; }
  virtual Result<> stop(Stop /*step*/, Description& /*description*/) { return {}; }
  virtual Result<> undo(Undo /*step*/) { return {}; }
  // The trailer is empty except from kCompare to kLoaded.
  virtual Result<> finish(Finish /*step*/, const Trailer& /*trailer*/) { return {}; }

  // Adds what its finish() needs on the destination.
  virtual void pack(Trailer& /*trailer*/) const {}
  // About once a second, while the VM is this host's to run.
  virtual void tend() {}
};

}  // namespace ferry::qemu
