# libvirt-dead-keeper-leaves-a-tpm-behind: a source keeps a VM's TPM if its keeper dies too, and its libvirtd or agent then restarts

**Open.** Found by an independent check of [an earlier fix](libvirt-dead-source-process-leaves-a-tpm-behind.md), by a model.

**How it showed.** A split VM's old `ferry-qemu` and its keeper were killed, and libvirtd or the agent restarted. The move completed, and the state outlasted the VM's deletion.

**Cause.** `clear_abandoned` erases the state only by confirming the lock's migration. Either restart ends that lock, and only the keeper calls `erase_tpm`.

**Fix.** None has been tried.

**Test.** `dead_keeper_leaves_a_tpm_behind` and `dead_keeper_leaves_a_tpm_behind agent` are expected to fail.
