# libvirt-abort-spoils-a-bitmap: an abort after the Load spoilt a qcow2 disk's backup bitmaps

**Fixed.**

**Found by.** Reading the code. The lead was once dismissed, since a VM with checkpoints can't move. But a backup tool may keep bitmaps that libvirt does not know.

**How it showed.** The VM ran on, and QEMU called each bitmap inconsistent. So no incremental backup could use it.

**Cause.** The destination's QEMU marks the bitmaps as in use when it takes the disk. It is then killed, and the source's reads that mark.

**Fix.** Before the stop, a source of either kind copies each bitmap within its QEMU. If the VM comes back, it replaces the spoilt ones, after the VM has begun to run.

| option | verdict |
| --- | --- |
| let the destination close the disks | It may have died |
| send the bitmaps with the devices' state | They would lengthen every stall, and an enrolled VM's state can't carry them |

**Test.** `abort_spoils_a_bitmap` failed before the fix in all three forms. Its first scene renamed that same disk, and passed: the destination then never took it.

**Cost.** One more question to QEMU before each stop, and the memory of each bitmap once more during a handover.
