# libvirt-dead-keeper-leaves-a-tpm-behind: a source kept a VM's TPM if its keeper died too, and its libvirtd or agent then restarted

**Fixed.**

**Found by.** An independent check of [an earlier fix](libvirt-dead-source-process-leaves-a-tpm-behind.md), by a model.

**How it showed.** A split VM's old `ferry-qemu` and its keeper were killed, and libvirtd or the agent restarted. The move completed, and the state outlasted the VM's deletion.

**Cause.** Only processes knew that the state was to be erased: the keeper, or whoever held libvirt's lock.

**Fix.** That duty is also a file in the run folder (`departed_tpms.h`). The agent puts it in place as it frees an image whose move has completed. If no keeper removes it, `ferry-qemu list-domains` erases the state, or else the VM's next start on that host does.

**Test.** `dead_keeper_leaves_a_tpm_behind`, alone and with `agent`, was expected to fail before the fix.

**Cost.** One small file for each move of a VM with a TPM.
