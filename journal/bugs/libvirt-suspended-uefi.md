# libvirt-suspended-uefi: a suspended VM's UEFI variables did not reach its new host's file

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A suspended UEFI VM was moved and then destroyed. Its file of variables on the new host was the blank template, with no boot entries (P96).

**Cause.** The variables come with the devices' state, but QEMU writes them to their file only when the VM next runs.

**Fix.** A suspended VM waits to move, with that reason, if it has UEFI variables. At first that held only for libvirt's own folder, and a tester showed that any other may be local too.

**Test.** `suspended_vm_leaves_its_uefi_variables_behind` failed before the fix, and passed 5 runs of 5 after it. `suspended_vm_leaves_variables_in_a_local_folder` covers another folder.

**Cost.** Such a VM holds up an evacuation until it is resumed.

**Review.** On a real VM, a tester suspended it after the offer, and six times within 80 ms after the order for its handover. Each move was aborted with that reason, and the variables stayed. None of those tries fell in the stop itself.
