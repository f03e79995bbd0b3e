# libvirt-suspend-in-a-handover: `virsh suspend` during a handover succeeds, and the VM runs on

**Open.**

**Found by.** A tester of the earlier fixes for libvirt.

**How it showed.** `virsh suspend` was given while the VM was stopped for a handover, and exited with 0. The VM ran again when the handover was over.

**Cause.** libvirt already has the domain as paused, so it answers without a word to QEMU. Ferry has nothing to see.

**What was tried.** We had QEMU hold back libvirt's commands until Ferry has the VM again, which [mends other commands](libvirt-waiting-command.md), and this one still failed. The only other way that we see is to tell libvirt that a stopped source runs. Then `virsh list` would show two running copies, which is a worse answer.

**Test.** `command_waits_out_a_handover suspend`, which is expected to fail.

**Cost.** None.
