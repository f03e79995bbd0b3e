# libvirt-backing-files: a moved VM ran on another backing file

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** A disk's backing file was named only in its overlay's header, as is usual, and the destination found another file under that name. The move completed.

**Cause.** [B50's fix](B50-disks-swapped.md) marks each backing file that the XML names. But libvirt's portable XML leaves out a chain that libvirt has found by itself, and the only test of chains was a unit test with an XML of its own. It came to light when [a later fix](libvirt-data-file.md) refused every overlay.

**Fix.** The source copies each chain from libvirt's local XML into its offer. So every layer is marked or identified, the destination opens that very chain, and a chain that changes after the offer aborts the move. The domain's definition is left as it was.

**Test.** `moved_vm_gets_another_backing_file`, which also moves a chain of three there and back. Before the fix its first move completed.

**Cost.** What B50 already recorded now holds: a VM can't move if its backing file is a local copy on each host. After a move the live XML names the chain outright.

**Review.** A tester moved VMs after snapshots, pivots and changes of CD, and with UEFI, and it held.
