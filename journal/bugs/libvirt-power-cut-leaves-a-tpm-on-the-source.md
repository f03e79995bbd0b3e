# libvirt-power-cut-leaves-a-tpm-on-the-source: a source that loses power at the end of a move keeps the TPM's secrets

**Open.** Found by an independent check of real VMs under faults, by a model.

**How it shows.** The source loses power once the destination has every page, and before it has erased the TPM's state. The move completes, and the state stays.

**Cause.** The duty to erase it is noted only in the run folder (`departed_tpms.h`), which a reboot empties.

**Why it is open.** No fix was tried. A note on the disk is not enough: the source may never have heard how the move ended. If the power cut lost the VM, the state is needed to start it again, so erasing it at a boot would lose data that can't be replaced. A fix needs that note, and a new order by which the leader tells a host that the VM has arrived elsewhere.

**Test.** `power_cut_leaves_a_tpm_on_the_source`, an expected failure.
