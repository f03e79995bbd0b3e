# libvirt-lost-vm-loses-cached-writes: deleting a lost VM lost what its QEMU had cached

**Fixed.**

**Found by.** Reading, as deletions began to close a VM's disks.

**How it showed.** A split VM wrote to a new cluster of a qcow2 image, and its source then lost power. After the deletion, the image lacked that write.

**Cause.** A lost VM's QEMU is frozen, and can only be killed. It still had the image's tables in its cache.

**Fix.** `ferry-qemu` has QEMU flush each disk just before it halts the VM. It gives that a second, since QEMU's main thread may itself wait for a page. Such a QEMU could not obey `virsh destroy` either.
A write in the milliseconds between the flush and the freeze is lost as in a power cut. The guest has not been told that it is safe.

**What we did not do.** A flush at the deletion would have to thaw QEMU with its vCPUs held. By then the VM may have been started elsewhere on storage that has no locks, and old tables would destroy that disk.

**Test.** `lost_vm_loses_cached_writes` failed before the fix.

**Cost.** A real VM's loss is reported up to a second later.
