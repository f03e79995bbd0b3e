# libvirt-rollback-undone: a move undid a rollback in a VM's definition

**Fixed.**

**Found by.** A tester of the fixes for real VMs.

**How it showed.** A VM ran on an overlay, and its definition was edited to start next from the disk beneath. After a move the definition named the overlay again (P96).

**Cause.** [An earlier fix](libvirt-waiting-command.md) gave a definition any overlay that it lacked, and not only one that had appeared while the domain was transient.

**Fix.** Only an overlay that was not in use before the domain lost its definition is added.

**Test.** `move_undoes_a_rollback_in_the_definition`: the tester's form of it failed before the fix, and it passed 5 runs of 5 after it.

**Cost.** None.

**Review.** On real VMs, a rollback lasted through two moves, and through an aborted one. But a tester found that it was undone if the snapshot had been taken within about 4 s of a move. While libvirt kept that snapshot, a rollback 20 s later was undone too.
