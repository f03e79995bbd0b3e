#pragma once

#include <string_view>

#include "programs/qemu/links/qmp.h"

namespace ferry::qemu {

// Whether the VM's CPU has vmx or svm, or QEMU won't say. Under emulation, where every write is
// seen, the default CPU has svm unasked. So there it counts only if QEMU's arguments ask for it,
// and a domain that is meant to run VMs moves in the same way as under KVM.
bool may_run_vms(Qmp& qemu, std::string_view arguments);

}  // namespace ferry::qemu
