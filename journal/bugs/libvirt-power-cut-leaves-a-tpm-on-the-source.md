# libvirt-power-cut-leaves-a-tpm-on-the-source: a source that loses power at the end of a move keeps the TPM's secrets

**Fixed.** Found by an independent check of real VMs under faults, by a model.

**How it shows.** The source loses power once the destination has every page, and before it has erased the TPM's state. The move completes, and the state stays.

**Cause.** The duty to erase it is noted only in the run folder (`departed_tpms.h`), which a reboot empties.

**Fix,** which was written without a compiler, and has not run yet. A note on the disk is not enough: the source may never have heard how the move ended. If the power cut lost the VM, the state is needed to start it again, so erasing it at a boot would lose data that can't be replaced.
So the note only names the guest and its generation, and the census lists it. The leader orders the erasure once that very guest runs on another host, has got there by moves alone, and that host says that the state is on its disk.

| also considered | why not |
| --- | --- |
| no note, and an order for each completed move whose source has rebooted | A leader forgets moves, and a host may be down for longer. Every host of a roll would get such orders |
| go by the UUID of any state that has no domain | A lost VM that was made again has that UUID, and a TPM without its keys |

**What is left.** The state stays if the VM has shut down or been deleted before its source is back, or if the source returns in another cell. Ferry can't know then whether it is the last copy.

**Cost.** One link in libvirt's folder of definitions, which the handover syncs already. A transient domain with a TPM has one more sync before its stop.

**Test.** `power_cut_leaves_a_tpm_on_the_source`, also with `anew`, and the rule under fake time in `jobs/domains_test.cc`.
