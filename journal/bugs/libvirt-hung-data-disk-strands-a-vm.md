# libvirt-hung-data-disk-strands-a-vm: a real VM could not leave a host whose data disk hung

**Fixed.** Found by an independent check of the fleet, by a model.

**How it showed.** Each move was aborted with "libvirt does not answer", and the VM ran on.

**Cause.** The thread that talks to libvirt saved the definition's copy in the data folder, with no time limit.

**Fix.** Another thread saves it. The source waits a second, and then goes on as it does with a full disk, since the destination has saved its own copy before the stop.
For that reason a destination whose disk hangs still takes no real VM that has a definition.

**Test.** `hung_data_disk_strands_a_real_vm`.
