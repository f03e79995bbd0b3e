# libvirt-full-tmp-keeps-the-disks: with /tmp full, a VM could not run again after an aborted move

**Fixed.** Found by an independent check of real VMs, by a model.

**Cause.** A VM that is suspended or has leases takes its disks back by exporting them, and the socket for that was made in `/tmp`.

**Fix.** The socket has a name of the kernel's choosing, and no file. It is shut down before it listens, so nobody can connect. This costs nothing.

**Test.** `full_tmp_keeps_the_disks`.
