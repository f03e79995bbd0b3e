# libvirt-repeated-disk-error-looks-like-a-suspension: under QEMU 10 a VM stayed stopped after its storage had room again

**Fixed.** Found by a model that filled a VM's storage while its dirty log ran. The log is not needed for it.

**How it showed.** A VM stopped for a full disk. Its agent ran it again, and it stopped again at once. From then on Ferry had it as suspended, reported no trouble, and never ran it.

**Cause.** QEMU 10 sends `BLOCK_IO_ERROR` at most once a second for each disk. So the second stop came with no reason, and `ferry-qemu` takes such a stop for its owner's.

**Fix.** If a VM that has had a disk error seems suspended, `ferry-qemu` asks QEMU for its state, and `io-error` decides. An error of which it hears only after the VM has overcome it is forgotten at the next look.

**Limit.** For up to a second after such a late event, a `virsh suspend` is taken for a disk error, and undone.

**Test.** `test_full_storage_that_completes_the_log_stops_the_vm_only_until_there_is_room` in `test_logged_moves.py`.
