# libvirt-saved-vm-cannot-be-restored: a VM could not be restored after `virsh managedsave`, and Nova then deleted its memory

**Fixed.** Found by a model that ran Nova 26 on the lab's libvirt.

**How it showed.** Nova suspended and resumed a VM that Ferry had moved. The resume failed, and Nova's clean-up removed the saved state.

**Cause.** The saved XML names `ferry-emulator`, which refuses every start that no enrolment awaits.

**Fix.** libvirt's hook may filter the XML of a restore. Ferry's gives the domain the stock emulator if this host has its managed save, or if its last run here ended in a save. The hook notes that on the disk as the domain stops, and removes the note when it next starts here. It leaves the XML alone while an enrolment waits. A `ferry-qemu` whose VM has just been saved may still listen, so it has a second socket that says that it awaits nothing.

**Not chosen.**

| design | why not |
| --- | --- |
| a keeper that lets `ferry-emulator` go on, as for reverts | It would not outlast a reboot, and `libvirt-guests` saves VMs for just that. |
| rewriting the saved XML once the VM has ended | A quick restore comes first, and the path of a `virsh save` is unknown. |
| allowing a restore wherever the domain is defined | A stale definition and an old file would run a VM that has moved away. |
| keeping the guest, and its memory, until the restore | It is the only one that keeps the name taken. But the host would not be empty, and a reboot would lose the guest. |

**Cost.** The restored VM is an unknown domain until `ferry enrol` takes it back. And P97 has an exception now: the host does not hear if an operator starts the saved VM afresh elsewhere, so a restore after that makes a second copy, unless the disks' locks prevent it. To close that, the leader would have to tell the old host of such a start.

**Not tested.** libvirt 11.3, whose status file must still name the job when the hook runs. If it does not, only `virsh restore` of a plain save stays refused.

**Test.** `saved_vm_cannot_be_restored`, also `file`, `reboot`, `awaited` and `enrolled`.
