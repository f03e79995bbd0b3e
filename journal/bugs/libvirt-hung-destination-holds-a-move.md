# libvirt-hung-destination-holds-a-move: a destination whose data disk hung neither took a real VM nor refused it

**Fixed.**

**Found by.** Reading the code.

**How it showed.** After 75 s the move had neither been prepared nor ended. The VM ran on.

**Cause.** The destination saved the VM's definition with no time limit.

**Fix.** It refuses the VM after 15 s, and names the disk. It does not go on without that file, since a source whose own disk fails [relies on it](libvirt-hung-data-disk-strands-a-vm.md).

**Test.** `hung_data_disk_strands_a_real_vm destination` failed before the fix.

**Cost.** None.
