# libvirt-source-called-dead-can-never-be-emptied: a source that was wrongly called dead after a failed flush keeps its image

**Open.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** That move ends without a proof, and nothing else frees an image.

**Test.** `source_called_dead_can_never_be_emptied` is expected to fail.
