# libvirt-move-kills-a-vm-without-disks: a move ended the QEMU of a paused VM that had been enrolled by migration, or dumped

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A suspended domain was enrolled by `virsh migrate`. Its first move made QEMU abort, so the VM was lost, with no fault at all (P10, P97). So was a paused VM that had been dumped and then reset. And a crashed VM was shown as running once it had been dumped.

**Cause.** After a migration in either direction, which a dump is too, QEMU takes its disks only when the VM next runs. Ferry's stop had it give them up again, and QEMU aborts on that. A dump also replaces the state by which Ferry knew of the crash.

**Fix.** A VM that has not run since a migration that was not Ferry's waits to move, and the reason says to resume it. A crash is remembered through a dump.

**Test.** `move_kills_a_vm_that_was_enrolled_paused`, `move_kills_a_dumped_vm`, and its form `hidden`. Each failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** Such a VM holds up an evacuation until it is resumed, if only for a moment. That includes one that was restored paused, which could have moved.

**Review.** A tester looked for a VM that now waits without need. A real VM moved after a dump while it ran, and three times in a row while suspended. Dumped after that, it waited with the right reason, and moved once it was resumed.
