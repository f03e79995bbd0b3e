# libvirt-failed-flush-outlasts-its-source: a move never ended once its destination had failed to flush a TPM or UEFI variables

**Fixed.**

**Found by.** An independent check of real VMs under faults, by a model.

**How it showed.** The move and its job went on even after the source had rebooted, and the VM could not move again.

**Cause.** A destination finished only once the flush had worked, or the source itself had said that it was gone. Another boot of the source never says that to a destination that has not finished.

**Fix.** A destination that has every page, and whose VM has owed its flush for 5 s, ends the move when a controller calls the source dead. It withholds the completion proof. So if the controller is wrong, the source still keeps its image and its TPM's state.
Once the move has ended, the failure no longer keeps the VM from moving, which is the one way to get its state onto a disk.

**What we did not do.** The move could end at once, and tell a live source to keep its files. But a keeper of 0.4 would erase them all the same, and a completed move would no longer mean that the state is on the destination's disk.

**Test.** `failed_flush_outlasts_its_source` and `TheEnd.AGuestThatOwesAFlushOutlastsItsSourceAndGivesNoProof`.

**Cost.** A source that was wrongly called dead at such a time keeps its image [until the VM moves on](libvirt-source-called-dead-can-never-be-emptied.md).
