# libvirt-dead-source-process-leaves-a-tpm-behind: a source kept a VM's TPM if its copy ended before the move did

**Fixed.**

**Found by.** An independent check of real VMs, by a model.

**Cause.** The keeper asked only once whether the move had completed. It then gave the lock up to undefine the domain, which also let a waiting change in.

**Fix.** A domain with a TPM stays locked, and is shown as off, until its move has a result.

**Test.** `dead_source_process_leaves_a_tpm_behind` failed before the fix. As first written it waited for that domain to leave libvirt's list, and now waits for it to be off.

**Cost.** Such a domain keeps one of libvirtd's workers until then, as it would if its copy had lived.
