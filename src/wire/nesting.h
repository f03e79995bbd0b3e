#pragma once

namespace ferry::wire {

// KVM lets the processor write some pages of a nested guest, such as its APIC's, by their physical
// address. No tracker sees that, so these VMs move only by post-copy.
constexpr const char* kMayRunVms =
    "its CPU has vmx or svm, and the writes of a VM within it can't all be tracked";
constexpr const char* kMayRunVmsUnseen =
    "an earlier version of Ferry runs it, which does not say whether its CPU has vmx or svm";

}  // namespace ferry::wire
