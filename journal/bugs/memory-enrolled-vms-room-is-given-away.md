# enrolled-vms-room-is-given-away: a host gave a guest the memory that a running domain had yet to touch

**Fixed.** Found by an independent attempt to break [its twin's fix](memory-moved-guest-grows-and-kills-a-resident.md), by a model.

**How it showed.** A domain of 512 MiB, unknown or enrolled as it ran, had touched 23 MiB. With 540 MiB free, its host took a guest of 256 MiB. The free memory was made up, so no kill was seen.

**Cause.** The ledger knew only of images, and such a domain's RAM is its QEMU's own.

**Fix.** Each census notes how much of its RAM each such QEMU has yet to take. A new guest must fit in the machine's memory beside that, unless `--overcommit` is set.
The size of a VM that no libvirt lists is not known, so only what it has taken counts.

**Tests.** `enrolled_vms_room_is_given_away` in tests/bugs, in two forms, and `VmProcessesTest.OnlyTheUntouchedRamOfDomainsOutsideFerryIsCounted`.

**Cost.** A host whose own domains are overcommitted takes no guest without that setting. Each census reads one more file for each VM.
