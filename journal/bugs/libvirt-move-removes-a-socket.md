# libvirt-move-removes-a-socket: a move removed the Unix socket of a VM's channel

**Fixed.**

**Found by.** A tester.

**How it showed.** A channel listened at a path of its own under `vm-folders`. After a move the VM ran, and nobody could connect to that path (P96).

**Cause.** The destination's libvirt binds the same path on the shared storage, and the copy that ends removes it.

**Fix.** The source refuses to move such a VM, and says why. A socket whose path libvirt chooses is the host's own, and moves as before.

**Test.** `move_removes_a_socket` failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** Such a VM can't move, even if that folder is not shared.

**Review.** A tester moved a VM with a channel whose socket libvirt had chosen, once. The move was not refused, and completed.
