# libvirt-move-freezes-a-vm-whose-idle-disk-hangs: a try to move a VM froze it for as long as the storage of an idle disk hung

**Fixed.** Found by an independent check of real VMs under faults, by a model.

**How it showed.** Five moves were aborted, and the VM made no write to its sound disk until the other's storage was back.

**Cause.** An offer began with `query-named-block-nodes`, for which QEMU looks at each file with its global lock held. It is the rest of [libvirt-hung-storage-freezes-the-vm](libvirt-hung-storage-freezes-the-vm.md).

**Fix.** Both drivers first look at those files themselves, on another thread, and refuse the move if one has not answered in 4 s. They only stat the files, as QEMU does: a read would also refuse a VM whose block device hangs, which can leave today. A handover already began with such a look. A hang that begins between the look and the query still freezes the VM.

**Cost.** One stat for each file in each offer.

**Test.** `move_freezes_a_vm_whose_idle_disk_hangs`, also `enrolled`.
