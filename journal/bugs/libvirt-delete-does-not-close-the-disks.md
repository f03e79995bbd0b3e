# libvirt-delete-does-not-close-the-disks: `ferry vm delete` lost writes that `virsh destroy` keeps

**Fixed.** Found by an independent check of real VMs, by a model.

**How it showed.** A sector that the guest had written and read back was zeros in its qcow2 image, and the image's backup bitmap was lost.

**Cause.** The agent killed QEMU with SIGKILL.

**Fix.** It sends SIGTERM, as libvirt does, and kills QEMU only after 10 s. That needs neither libvirtd nor `ferry-qemu`, and is the same for both kinds of VM.
The guest stays listed until then, with its image and its move, since QEMU may still need pages for its last writes.

A lost VM's QEMU is still killed at once. It is frozen, and could not close its disks without running the VM.

**Cost.** A deletion takes up to a tick longer, and 10 s longer if QEMU hangs.

**Test.** `delete_does_not_close_the_disks`, and `host_deletion_test.cc`.
