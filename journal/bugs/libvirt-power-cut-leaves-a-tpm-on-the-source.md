# libvirt-power-cut-leaves-a-tpm-on-the-source: a source that loses power at the end of a move keeps the TPM's secrets

**Open.** Found by an independent check of real VMs under faults, by a model.

**How it shows.** The source loses power once the destination has every page, and before it has erased the TPM's state. The move completes, and the state stays.

**Cause.** The duty to erase it is noted only in the run folder (`departed_tpms.h`), which a reboot empties.

**Why it is open.** A note on the disk is not enough: the source may never have heard how the move ended. If the power cut lost the VM, the state is needed to start it again, so erasing it at a boot would lose data that can't be replaced. A fix needs that note, and a new order by which the leader tells a host that the VM has arrived elsewhere.

**Tried, and taken out.** [This patch](../experiments/erase-a-left-tpm.patch) has that note and that order. It needs the fields `Census.left_tpms`, `Orders.erase_tpms` and `GuestReport.has_saved_files`. An independent check, by a model, kept it out for two reasons.

- It erased nothing: its own test failed in both of two runs. The cause was not looked for.
- By reading, it can erase the wrong state. The note names a folder by its UUID, and nothing ties it to what is in that folder. If another domain runs there under that UUID before the order comes, and is then undefined with its TPM kept, that domain's only state goes. The agent may not read the folder, so it can't tell.

To keep a secret too long is better than to erase a key that can't be replaced.

**Test.** `power_cut_leaves_a_tpm_on_the_source`, an expected failure.
