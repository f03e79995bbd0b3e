# libvirt-withheld-proof-ends-with-its-vm: a VM that shut down while its proof was withheld could not be enrolled again

**Fixed.**

**Found by.** An independent check of [an earlier fix](libvirt-source-called-dead-can-never-be-emptied.md), by a model.

**How it showed.** A destination failed to flush a TPM's state, its source was wrongly declared dead, and the VM was then shut down before it had moved on. The source kept its image, so the VM could not be enrolled again, and that host's evacuation failed.

**Cause.** The proof ends with the guest's process, and nothing else but a deletion freed an image.

**Fix.** An image that was handed over before the shutdown no longer keeps the VM from starting on another host. That start is an operator's word, so the leader then deletes the image. Its host keeps the TPM's state, since no proof has come. Until then it says what it waits for.

**What we did not do.** The leader could free the image at the shutdown. But one host's word would then free another's memory.

**Test.** `withheld_proof_is_shown_too_soon off` was expected to fail before the fix. It now also starts the VM, evacuates the source, and checks that the state is kept.

**Cost.** None.
