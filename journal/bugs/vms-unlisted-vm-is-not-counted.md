# vms-unlisted-vm-is-not-counted: the RAM of a VM that no libvirt lists was taken for free

**Fixed.**

**Found by.** Reading, as hosts began to list such VMs.

**Cause.** Only libvirt told a VM's size. So the planner counted none of a bare QEMU's memory, and the agent promised its untouched part to other guests.

**Fix.** The size comes from the process's `-m`. For a hypervisor without that option, all the private memory that it has mapped counts.

**Test.** `VmProcessesTest.SoIsThatOfAVmWhichNoLibvirtLists`, and `bare_qemu_takes_no_room`, which failed before the fix.

**Cost.** None.
