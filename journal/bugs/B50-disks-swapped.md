# B50: a moved VM wrote to its other disk if two disks' paths were swapped

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Two of a VM's disks traded names. The move completed, and the VM's writes to its system disk overwrote its data disk. It was the same under libvirt.

**Cause.** There were three. All of a VM's disk files carried the same mark, so each passed for any other. The source only checked that QEMU had a file open, and not as which disk. And block devices, whose names are the likeliest to differ between hosts, were not checked at all; nor were backing files.

**Fix.** Each mark now names the disk's target and its depth in the backing chain. `ferry-qemu` notes what each path led to when QEMU opened it, and refuses a move if that has changed; the destination checks the same of its own QEMU. Each block device's identifier in sysfs travels with the offer, and must be the same on the destination. All of this happens before the VM stops. QEMU gives only paths, so they are looked up just after it starts, or up to a second after a hot-plug; a swap within that moment would go unseen.

**Test.** `moved_vm_gets_its_disks_swapped`, with the swap before the offer and after it (`late`). Both overwrote the data disk before the fix. `disks_test.cc` covers backing files, and block devices with a made-up sysfs. No real VM was run on a block device, since the lab's namespaces can't make one. Each case then passed 5 runs of 5 on a loaded machine.

**Cost.** A VM can't move if a block device of its has no identifier (DRBD and loop devices have none), or if a backing file is a local copy on each host. The offer has a new element, `<block-devices>`, and the marks have changed.

**Review.** A second reader read the marks, the places and the backing chains, and found no way round them. Network disks still go by their names. A third proved three: [a chain that libvirt finds by itself](libvirt-backing-files.md), [a swap in mid-move](libvirt-disks-reopened.md), and [a file that the XML does not name](libvirt-data-file.md).
