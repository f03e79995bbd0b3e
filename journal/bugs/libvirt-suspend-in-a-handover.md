# libvirt-suspend-in-a-handover: `virsh suspend` during a handover succeeded, and the VM ran on

**Fixed.**

**Found by.** A tester of the earlier fixes for libvirt.

**How it showed.** `virsh suspend` was given while the VM was stopped for a handover, and exited with 0. The VM ran again when the handover was over (P97).

**Cause.** libvirt already had the domain as paused, so it answered without a word to QEMU. Ferry had nothing to see.

**Fix.** Just before it stops a running VM, the source sends libvirt the event of a VM that falls asleep. libvirt then has the domain as `pmsuspended`, the one state in which it refuses a suspend. If the move is aborted, QEMU's own event for running undoes that. If libvirtd was down and missed that event, the source sends it again once it sees the wrong state.

**What else was tried.** We had QEMU hold back libvirt's commands, which [mends other commands](libvirt-waiting-command.md), but this one never reaches QEMU. We also considered holding libvirt's lock on the domain with a call that QEMU doesn't read. But the lock comes free when the source's QEMU ends, and a suspend that had waited could then still succeed.

**Test.** `suspend_in_a_handover_is_lost`, for a move that completes. It failed its one run without the fix, and passed 5 runs of 5 with it. Its form `restart` has libvirtd miss the event. `command_waits_out_a_handover suspend` covers an aborted move, and was expected to fail until now.

**Cost.** `virsh list` and libvirt's events call a source's stopped copy `pmsuspended`, though the VM is not asleep, and an orchestrator must expect that. libvirt refuses `resume` and snapshots there too, where they used to wait. A VM that a disk error has stopped is `paused` already, in a move or not, and libvirt still confirms a suspend of it.

**Review.** On a real VM, a tester gave `suspend`, `resume` and `dompmwakeup` on the stopped source, in aborted and completed moves. The first two were refused, the last waited, and the VM then ran, with libvirt saying so. A suspend on the destination [is still lost](libvirt-suspend-of-a-waiting-copy.md).
