# libvirt-panic-is-called-a-shutdown: a VM that panicked was said to have shut itself down

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A VM had a `<panic>` device and libvirt's default `<on_crash>`, which ends it. It panicked after its move. Ferry said that it had shut itself down, its evacuation exited with 0, and nothing needed attention (P40, P88).

**Cause.** QEMU reports libvirt's kill as a shutdown. [The earlier fix](libvirt-panic-unseen.md) covered only a VM that libvirt keeps.

**Fix.** `ferry-qemu` notes a panic until the VM is reset or runs again. If QEMU ends meanwhile, the VM is lost, with that reason.

**Test.** `panicked_vm_is_said_to_have_shut_down`. It failed its one run without the fix, and passed 5 runs of 5 with it. Its form `reset` checks that the panic is forgotten.

**Cost.** A panicked VM that libvirt has kept is lost too, and no longer shut down, if an operator destroys it without a reset.

**Review.** A tester read it for a VM that libvirt ends, restarts or keeps, and found no gap.
