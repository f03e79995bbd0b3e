# libvirt-panic-at-the-stop: a VM that panics just before its stop is moved, and shown as running

**Open.** It was found last, and no fix was tried.

**Found by.** A tester of the clients and connectors.

**How it showed.** A VM with `<on_crash>preserve</on_crash>` panicked in the last 10 ms or so before its stop. Its move completed, and libvirt and Ferry both showed the dead VM as running (P32, P88). The tester hit the moment in 5 of 18 moves that were aimed at it.

**Cause.** The source looks for a crash only before it saves the VM. The destination then runs it, which ends the state that told of the panic.

**What might mend it.** To refuse the stop is not enough, since the source would run the VM again, with the same result. The panic could travel with the VM's state, for the destination to report until the next reset.

**Test.** `panic_at_the_stop_is_hidden`, which is expected to fail. It runs `ferry-qemu` and QEMU by turns to meet the moment.

**Cost.** None.
