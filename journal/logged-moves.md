# QEMU's dirty log for a VM that Ferry started

## The problem
After [its first move](first-move.md), or if Ferry started it, a VM was tracked only by the kernel. So it went by pure post-copy on Debian 12, on any host that was not qualified, and whenever its CPU had `vmx` or `svm`.
That is every stock host. A VM that moves twice in a roll had the safe mode the first time, and not the second.

## The design
`LoggedWrites` gives the started driver the same [`Tracking`](../src/programs/qemu/writes/tracking.h) as the enrolled one has. It is chosen only if the kernel's tracker is ruled out, and a move keeps the tracker with which it began.
The VM then reports its own `no_hybrid`, which leaders already obey. A host still reports that its kernel can't track, since its VMs may have an older `ferry-qemu`.
Nothing changes between agents, so the Spin model is as it was.

**Where the state comes from.** A started VM is saved by a short migration that leaves the image out. The log is a migration that must not.

| option | result |
| --- | --- |
| finish the log, and then save as before | QEMU refuses a second migration before the VM has run. |
| stop, drain the log, cancel it, and save as before | QEMU 10 completes the log at any stop. Argued: a device that writes RAM as it is saved would be missed too. |
| assemble it as for an enrolled VM | QEMU 7.2 does not say where the ROMs and ACPI tables are, so a started VM would begin to lose them. |
| take every block outside the image from the log | Argued: QEMU 10's emulator misses writes to any block but the first, and flash may be written without its dirty bits. |
| **the ROMs from the log, and the other blocks read at the stop** | Chosen. Only QEMU writes the ROMs, and it marks them. |

**What differs from an enrolled VM.**

- QEMU dies with `ferry-qemu`, so its own settings are kept in memory, with no keeper.
- In a handover QEMU reads none of libvirt's commands, so the disks' covers come off before the stop, and the old ways of taking disks back are unchanged.
- The settings go back before libvirt is unlocked, since a `virsh migrate` may be waiting.
- This driver must never wait long for libvirtd, so the log's questions to it have a deadline of 3 s. The enrolled driver shares that.
- The blocks are placed in the image by their addresses, and not by the XML.
- A suspended VM asks for post-copy, as it did before. QEMU 10 would complete its log at once.

**One trap was found by reading.** An agent may turn tracking off while QEMU is frozen, and ending a log asked QEMU a question. A log that has finished is now dropped without one, for both drivers.

## Trying to break it
All of this was written before it was first compiled, and its five tests passed at the first run. Another model then set faults at chosen commands.
No relay fits into a started VM's monitor, so [the rig](../tests/integration/rigs/monitor_tap.py) has the kernel stop each send. By turning `query-kvm` into `query-vnc` it also runs QEMU 7.2's ballast without KVM.

| found | how | cure |
| --- | --- | --- |
| On a host that overcommits, the log would fill every hole of a sparse image, and so could kill the VM. | by reading | Such a VM asks for post-copy, and its agent refuses a hybrid order. To promise the holes for the move was not taken: after an abort the VM would stay at its full size. |
| A panic in the stop completed QEMU 10's log. That counted as a failed log, so the VM was run again, which hid the crash. | by reading | It gets only its disks back. To accept that log would need proof that the VM had not run since. |
| A watchdog's pause in the log looked like a suspension. | a test | It is carried as a panic is. |
| [A repeated disk error looked like a suspension](bugs/libvirt-repeated-disk-error-looks-like-a-suspension.md), under QEMU 10, with a log or without. | a test | QEMU's state decides. |
| An agent of 0.4 refused the new `ferry-qemu`'s description of its host, for a new field, and then ran no real VM. | an existing test | The log is one of the host's offers. |

**These did no harm,** once each, on a VM of 32 MiB that writes its disk. It then ran on one host, wrote its disk, and moved if it had not yet.

| | while the log ran | in the stop |
| --- | --- | --- |
| QEMU 10 | a reset; `save`; `dump`; `migrate`; a suspension and a resumption | a reset; a panic; full storage; the death of the agent, and of libvirtd |
| QEMU 7.2's ballast | `save`; a raised downtime limit; a suspension; the death of the agent, and of libvirtd | a reset; a panic; full storage; a late list |

A VM with UEFI and a video card had its variables on its destination, and booted again there.

## What is left
- A suspension in the last passes aborts the move. If QEMU 10 completes the log before Ferry has ended it, the VM can't move until it is resumed. The completed log's state could be kept for that move instead.
- A VM whose blocks can't be found, as with unmapped video memory under QEMU 7.2, aborts one move before it asks for post-copy.
- If somebody lifts QEMU 7.2's ballast, a VM with leases is resumed through libvirt. That fails if its bridge has an entry that libvirt manages, and the VM then stays paused.
- A forecast gives the log to every VM that arrives on a host that offers it, though a VM's own shape may rule it out.
- If a VM panics in the stop and QEMU 7.2's log fails too, the VM may be run again.

## Measurements
The two trackers have yet to be compared. That must be done in one run on a quiet machine, by blackout, bytes sent and the guest's rate in the last passes.

The kernel's tracker can go once real hardware has shown [what the first move lists](first-move.md#what-real-hardware-must-show), and a suspended VM can move by the log.
