# libvirt-dump-in-a-handover: a `virsh dump` that waits out an aborted handover left the VM paused

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** `virsh dump` was given on the source while the VM was stopped for a handover, which the destination then refused. The dump succeeded, and the VM stayed paused. Ferry showed it as suspended through libvirt. No data is lost, and `virsh resume` mends it.

**Cause.** A dump stops the VM, and libvirt runs it again only if it was running when the command came.
The same happened to a dump on the destination during the `Load`, and to one of a halted VM whose source then returned.

**Fix.** QEMU refuses such a dump, so the VM is never stopped for it. From each of those three stops, the library in QEMU spoils libvirt's command `migrate`. That ends when libvirt sends a `stop`,
which it does only if it knows that the VM runs, or when `ferry-qemu` has seen the domain running with no job. An ordinary dump or save begins with `stop`, and so is not refused.

**What else was considered.** Ferry could resume the VM once libvirt's job has ended. But libvirt confirms a suspend of a paused VM without a word to QEMU, so that resume could undo one.
A `virsh save` also looks the same from QEMU, and a VM that ran after it would write to disks that no longer match its saved state. The fix that was made runs no VM.

**Test.** `dump_in_a_handover_leaves_the_vm_paused`, and `job_that_has_waited_stops_the_vm` in its forms `load` and `halt`. Each failed its one run without the fix, and passed 5 runs of 5 with it.
The forms `save` and `suspended` are controls: a save that has waited still succeeds, and neither VM runs.

**Cost.** The dump has to be given again, and its error is QEMU's: `QMP input member 'try-again' is unexpected`. A live dump, a live snapshot of memory or a `virsh migrate` is refused likewise until `ferry-qemu` has looked,
which it does at once after a handover, and within 10 s after a halt. Each side of a handover sends one more message to the library, which was not measured.

**Review.** A tester ran four variations of the refused handover on real VMs, once each: `dump --live`, `dump --memory-only`, a snapshot of memory, and libvirtd killed until after the abort. The live dump and the snapshot were refused, and the other dump succeeded. Each time the VM ran on, a live dump worked within 1.2 s of first being tried, the next move completed, and the VM ran after a dump on its new host. `virsh migrate` was not tried.
