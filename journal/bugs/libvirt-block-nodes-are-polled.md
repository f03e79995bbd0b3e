# libvirt-block-nodes-are-polled: while a VM's disk was gone, its QEMU was asked a dangerous question every second

**Fixed.**

**Found by.** Reading the code. QEMU's trace showed the questions. No crash was seen.

**Cause.** While an objection to its disks lasted, both drivers listed QEMU's block nodes at each look. That [crashes QEMU 7.2](libvirt-blockpull-crash.md) at the end of a pull, and stops the VM while its storage hangs.

**Fix.** They now ask only for the nodes' names, which needs no storage, and list them only if those have changed. The driver of enrolled VMs also looks for a block job just before that, as the other does.

**Test.** `block_nodes_are_listed_every_second` failed before the fix in both forms.

**Cost.** None.
