# libvirt-panic-unseen: VMs that panicked on a patch were shown as running, and the roll completed

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** Three VMs had a `<panic>` device and `<on_crash>preserve</on_crash>`. Each panicked on a patched host. Ferry showed them as running and suspended, and the roll exited with 0.

**Cause.** Any stop that was not for a move or a disk error was taken for an operator's `virsh suspend`.

**Fix.** `ferry-qemu` asks QEMU for its state every second. A VM that has panicked, or was stopped by its watchdog or by an error of KVM, is `unresponsive`, which holds a roll and then halts it. Only the panic was tried.

**Test.** `panicked_vms_do_not_halt_a_roll` failed 2 runs of 2 before the fix.

**Cost.** Such a VM can't move until it is reset or ended, since a move would hide its crash. A guest's status has a new field.

**Review.** By reading, a tester found that it holds, but perhaps not for a panic in the milliseconds before the stop.
