# libvirt-revert-to-another-size: a revert to a snapshot with another size of memory ended the VM, and failed

**Fixed.**

**Found by.** An independent check of [the fix for reverts](libvirt-revert-ends-a-vm.md), by a model.

**Cause.** The guest's image has one size. `ferry-emulator` refused another, but only after libvirt had ended the old QEMU. libvirt asks nobody before that, so the revert can't be refused in time.

**Fix.** The emulator then becomes a plain QEMU, with RAM of its own. The guest is `shut_down`, its host lists the domain as unknown, and `ferry enrol` makes it the same guest again.
A keeper gives the emulator that leave, until libvirt shows the domain as off. So later reverts work too, though no `ferry-qemu` waits for them, and `virsh start` is refused as ever.

**Twins.** A VM that had been reverted out of Ferry was ended by a revert to a snapshot from its time under Ferry. A VM that had panicked, and was then reverted out of Ferry, was called lost.

**What we did not do.** An enrolment could refuse a new size while such a snapshot exists. That takes a working command away, and misses a DIMM that was plugged in.

**Test.** `revert_to_another_size_ends_a_vm` failed in both forms before the fix.

**Cost.** One small process for each such VM, until it ends or moves.
