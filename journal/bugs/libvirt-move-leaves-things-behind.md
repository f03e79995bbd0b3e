# libvirt-move-leaves-things-behind: a host kept a TPM's secrets or a definition of a VM that it did not run, or lacked that of one that had died there

**Fixed.**

**Found by.** An independent check of real VMs, by a model.

**How it showed.** After an abort, the destination kept the TPM's state, and any definition that had been given to its waiting copy. A source whose libvirtd had restarted in the handover kept that state after a completed move. And a VM that arrived and died while libvirtd was down was defined on neither host.

**Cause.** `ferry-qemu` is killed with its copy, and nothing acted on a destination after that. A source erased the state only as it confirmed its lock's migration, which a restart forgets.

**Fix.** A waiting copy has a keeper too, until libvirt has its definition. If the copy ends first, the keeper reads the move's result in the control block. If the VM had started, it defines it. If the abort is certain, and the source is not thought dead, it erases the state, and moves a late definition into a file.

libvirt erases a state only with a definition. So a keeper defines an empty domain with the VM's UUID and another name, and undefines that with `--tpm`. libvirt refuses this while any domain has that UUID, so it can't strike a later copy.

**Test.** `failed_move_leaves_things_behind` in both forms, `completed_move_leaves_the_tpm_behind` and both tests of `test_libvirt_leftovers` failed before the fix.

**Cost.** One more process for each waiting copy. If a keeper is killed, or its host loses power, the state still stays.
