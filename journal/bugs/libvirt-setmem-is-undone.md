# libvirt-setmem-is-undone: a suspended VM's second move undid a `virsh setmem`

**Fixed.** Found by an independent check of real VMs, by a model.

**Cause.** QEMU can't save a VM twice without running it, so after an abort the first state was sent again. Only a change of the XML or of a disk's size prevented that.

**Fix.** The library in QEMU notes any command of libvirt's but a query, and the state is not sent again after one. That covers `send-key`, `inject-nmi` and a request to unplug too.

**Cost.** Such a VM must be resumed before it can move, and says so.

**Test.** `setmem_is_undone`, and `AnyCommandButAQueryMayHaveChangedADevice`.
