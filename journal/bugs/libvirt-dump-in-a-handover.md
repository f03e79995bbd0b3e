# libvirt-dump-in-a-handover: a `virsh dump` that waits out an aborted handover leaves the VM paused

**Open.** No fix was tried.

**Found by.** A tester of the clients and connectors.

**How it showed.** `virsh dump` was given on the source while the VM was stopped for a handover, which the destination then refused. The dump succeeded, and the VM stayed paused. Ferry showed it as suspended through libvirt. No data is lost, and `virsh resume` mends it.

**Cause.** A dump stops the VM, and libvirt runs it again only if it was running when the command came.

**Why it was left.** Ferry could resume the VM once libvirt's job has ended. But libvirt confirms a suspend of a paused VM without a word to QEMU, so that resume could undo one.
A `virsh save` also looks the same from QEMU, and a VM that ran after it would write to disks that no longer match its saved state. A paused VM is the safer mistake.

**Test.** `dump_in_a_handover_leaves_the_vm_paused`, which is expected to fail.

**Cost.** None.
