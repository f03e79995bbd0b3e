# libvirt-panic-at-the-stop: a VM that panics just before its stop was moved, and shown as running

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A VM with `<on_crash>preserve</on_crash>` panicked in the last 10 ms or so before its stop. Its move completed, and libvirt and Ferry both showed the dead VM as running (P32, P88). The tester hit the moment in 5 of 18 moves that were aimed at it.

**Cause.** The source looks for a crash only before it saves the VM. The destination then runs it, which ends the state that told of the panic.

**Fix.** A VM that has panicked by the time that it is saved counts as suspended, so neither host runs it. The panic travels with its state, and Ferry shows it as crashed until it is reset or resumed.

**Test.** `panic_at_the_stop_is_hidden` runs `ferry-qemu` and QEMU by turns to meet the moment. It fails without the fix, and passed 5 runs of 5 in each mode with it. Its first form wrote the byte that makes the guest panic only once, and in about one run in ten that byte was overwritten before the guest had read it. It is now written until the guest panics.

**Cost.** Such a VM moves, and libvirt on the destination has it as `paused`, not `crashed`. It needs `virsh resume` after its reset. The saved state has a new field, `panicked`.

**Review.** On real processes, a tester let the move complete in one run, and had the destination refuse it in another. The VM was shown as crashed, also after a restart of its agent. After a reset and a resume it wrote to its disk, and moved again. But a VM with UEFI variables [moved without them](libvirt-panicked-vm-leaves-its-variables.md), which is now fixed. No `on_crash` other than `preserve` was tried.
