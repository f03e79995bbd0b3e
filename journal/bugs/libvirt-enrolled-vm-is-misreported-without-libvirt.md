# libvirt-enrolled-vm-is-misreported-without-libvirt: an enrolled VM that ran was shown as stopped while libvirtd was down

**Fixed.**

**Found by.** [The tests of created VMs, run over enrolled ones](../real-vm-suspicions.md#the-same-tests-over-enrolled-vms).

**Cause.** The driver noted its handover before its first call to libvirt. That call failed, and only libvirt can undo a handover.

**Fix.** That call now comes first. And such a VM that [libvirt has dropped](libvirt-drops-a-domain.md) now says to restart libvirtd, as any other does.

**What is left.** The same was shown if libvirtd died between that call and the stop, until [a later fix](libvirt-running-enrolled-vm-is-shown-as-stopped.md).

**Test.** `enrolled_vm_is_misreported_without_libvirt` failed before the fix in both forms.

**Cost.** None.
