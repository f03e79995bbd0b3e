# libvirt-source-called-dead-can-never-be-emptied: a source that was wrongly called dead after a failed flush keeps its image

**Fixed.**

**Found by.** An independent check of the fixes for real VMs, by a model.

**Cause.** That move ends without a proof, and nothing else frees an image.

**Fix.** The destination withholds the proof, and hands it on with the VM's next move. Until then the source and its job say what they wait for.

**Test.** `source_called_dead_can_never_be_emptied` failed before the fix.

**Cost.** None.
