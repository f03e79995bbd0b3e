# libvirt-data-file: a moved VM ran on an old copy of its data

**Fixed.**

**Found by.** A developer who read the code of real VMs, and then proved it on running processes.

**How it showed.** A qcow2 image kept its data in a second file (`data_file`), and the destination found an old copy under that name. The move completed, and all that the VM had written since that copy was gone.

**Cause.** Only the files that the domain's XML names were marked and compared. QEMU finds this one in the image's header.

**Fix.** A source refuses to offer a VM whose QEMU has opened a file or device that the XML does not name by its path.

**Test.** `moved_vm_gets_a_stale_data_file`. Before the fix the VM wrote to the old copy.

**Cost.** A VM can't move if it has such an image, or a local disk of type `volume`, which nothing checked either.

**Review.** A tester put the data file in a backing layer, and that was refused too.
