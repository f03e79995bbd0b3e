# libvirt-withheld-proof-ends-with-its-vm: a VM that shuts down while its proof is withheld can't be enrolled again

**Open.** Nothing is erased.

**Found by.** An independent check of [an earlier fix](libvirt-source-called-dead-can-never-be-emptied.md), by a model.

**How it shows.** A destination fails to flush a TPM's state, its source is wrongly declared dead, and the VM is then shut down before it moves on. The source keeps its image, so the VM can't be enrolled again, and that host's evacuation fails.

**Cause.** The proof ends with the guest's process, and nothing else but a deletion frees an image.

**Fix.** None has been tried. That source has the only saved state, so it would have to free the image and keep the files.

**Test.** `withheld_proof_is_shown_too_soon off` is expected to fail.
