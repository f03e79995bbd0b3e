# libvirt-withheld-proof-is-shown-too-soon: a host erased the only saved TPM of a VM when that VM's next move began

**Fixed.**

**Found by.** An independent check of [an earlier fix](libvirt-source-called-dead-can-never-be-emptied.md), by a model.

**Cause.** The withheld proof travels among the earlier ones, which a destination showed even if it refused the VM, or failed to flush too.

**Fix.** A host shows a real VM's earlier proofs only once its own disk has that VM's files. Until then the copy that the VM came from shows those that were not withheld.

**Test.** `withheld_proof_is_shown_too_soon`, alone and with `flush`, failed before the fix.

**Cost.** None.
