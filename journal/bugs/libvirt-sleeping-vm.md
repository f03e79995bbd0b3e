# libvirt-sleeping-vm: a VM that was asleep was reset by its move

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** A VM in ACPI's state S3 was moved. The move completed, and the VM was reset on its destination.

**Cause.** QEMU 7.2 marks such a VM as running when it saves it, but carries out the waking only afterwards, on the source. It sends no `STOP` as a VM falls asleep, so Ferry took it for a running one.

**Fix.** A sleeping VM can't move until it is woken, and `ferry vm show` says so. One that falls asleep just as it is stopped is given back to its source; that race was not run.

**Test.** `sleeping_vm_is_reset_by_its_move`, whose guest is a boot sector. Before the fix it was reset once.

**Cost.** A sleeping VM holds up its host's evacuation until somebody wakes it.

**Review.** A tester did this after the destination had been prepared. The move was aborted, and went through later.
