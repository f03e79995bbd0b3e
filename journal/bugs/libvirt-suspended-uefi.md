# libvirt-suspended-uefi: a suspended VM's UEFI variables did not reach its new host's file

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A suspended UEFI VM was moved and then destroyed. Its file of variables on the new host was the blank template, with no boot entries (P96).

**Cause.** The variables come with the devices' state, but QEMU writes them to their file only when the VM next runs.

**Fix.** A suspended VM waits to move, with that reason, if its variables are in libvirt's own folder, which each host has for itself.

**Test.** `suspended_vm_leaves_its_uefi_variables_behind` failed before the fix, and passed 5 runs of 5 after it.

**Cost.** Such a VM holds up an evacuation until it is resumed.
