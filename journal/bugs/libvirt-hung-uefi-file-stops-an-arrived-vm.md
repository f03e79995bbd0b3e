# libvirt-hung-uefi-file-stops-an-arrived-vm: a VM runs on neither host while its destination's disk for UEFI variables hangs

**Open.** Found by an independent check of real VMs under faults, by a model.

**How it shows.** Writes to that file hang, from some time after the waiting copy has started. The VM stands still until they end, and is shown as "the guest does not answer its agent".

**Cause.** QEMU writes the whole flash inside `cont`, before a vCPU runs. The start is recorded by then, so the VM can't go back.

**Why it is open.** No fix was tried. The Load would have to try a write, and `ferry-qemu` may not write that file. A flush is no stand-in: it passes on a frozen file system, and would add a disk's delay to every blackout of a UEFI VM.

**Test.** `uefi_disk_fails_in_a_move arriving`, an expected failure.
