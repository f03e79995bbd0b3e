# libvirt-plugged-disk-is-cached: a disk from a plain `virsh attach-disk` moved with the host's cache on

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The disk named no cache mode, so QEMU used the host's cache, and had to flush it while the VM was stopped. The VM was moved all the same (P98).

**Cause.** The running domain was judged as Ferry would start it, with `cache='none'` on each disk that names no mode.

**Fix.** A running VM with such a disk is shown as unmovable, unless the disk is [of a kind that may be cached](../readiness.md#cached-disks).

**Test.** `hot_plugged_disk_moves_with_its_cache`. The tester's form of it failed 3 runs of 3 without the fix. It passed 5 runs of 5 with it.

**Cost.** It holds up an evacuation until the disk is plugged in again with `--cache=none`.

**Review.** A tester looked for a false refusal on real processes, with an inserted CD, a read-only hot-plugged disk, one with `--cache=none`, and an external snapshot. The VM moved, and a floppy inserted afterwards did not make it unmovable, in two runs of two.
