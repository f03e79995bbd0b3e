# libvirt-changed-while-suspended: a suspended VM could never move once its XML had changed, for a false reason

**Fixed.**

**Found by.** Two testers, of recent fixes and of the clients and connectors.

**How it showed.** A suspended VM's move was aborted, and its XML then changed, if only its title. Each later move was refused because the domain had changed since its offer, which was not so (P96, P98).

**Cause.** Each move sent the first saved state, with the digest of that time. [The earlier fix](libvirt-resized-while-suspended.md) looked only at the disks' sizes.

**Fix.** Such a VM is shown as waiting, with the advice to resume it. By reading, a `virsh setmem` in that state is still undone by the next move, as the digest leaves it out.

**Test.** `changed_suspended_vm_never_moves`. The tester's form of it failed 2 runs of 2 without the fix. It passed 5 runs of 5 with it.

**Cost.** It holds up an evacuation until it is resumed.

**Review.** A tester looked for a false refusal on real processes. A suspended VM was moved, had its next move aborted in the handover, and was left unchanged. It was not shown as unmovable, moved again, and ran once resumed, in two runs of two.
