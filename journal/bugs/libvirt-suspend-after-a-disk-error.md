# libvirt-suspend-after-a-disk-error: `virsh suspend` was undone for a VM that an operator had once resumed after a full disk

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The VM stopped for a full disk, and the operator made room and ran `virsh resume`. At any later time `virsh suspend` succeeded, and within a second the VM ran and wrote again (P97).

**Cause.** Only Ferry's own resume forgot the disk's error, so the next stop was taken for that error.

**Fix.** Any resume forgets it. If the disk still fails, QEMU says so again.

**Test.** `suspend_is_undone_after_a_disk_error`. The tester's form of it failed 2 runs of 2 without the fix. It passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester ran `virsh resume` ten times while the disk was still full, on real processes. The VM was still shown as stopped for that disk, its agent ran it once there was room, and a later `suspend` lasted. That was one run.
