#pragma once

namespace ferry::wire {

// Among a Hypervisor's offers: its QEMU's log can track VMs where its kernel can't. Each VM says
// whether it does. This is no field, since an agent of 0.4 refuses a field that it does not know.
constexpr const char* kDirtyLog = "QEMU's dirty log";

}  // namespace ferry::wire
