# libvirt-hung-storage-freezes-the-vm: a whole VM stood still while the storage of an idle disk hung

**Fixed.** Found by an independent check of real VMs under faults, by a model.

**Cause.** Both drivers sent `query-block` each second, to notice a change of drives. QEMU looks at each image's file for that, with its global lock held.

**Fix.** They compare the nodes' names from `query-blockstats`, which touches no storage. QEMU is asked about the files only after a change, while a disk is objected to, and for a move. This costs nothing.

**Test.** `hung_storage_freezes_the_whole_vm`, for both kinds of VM.
