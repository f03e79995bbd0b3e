# libvirt-revert-ends-a-vm: `virsh snapshot-revert` ended a VM, or had a running one called lost

**Fixed.**

**Found by.** An independent check of real VMs, by a model.

**How it showed.** The revert ended QEMU, and `ferry-emulator` refused the next. A VM that was enrolled as it ran did run again, but was shown as `lost`, and could not be enrolled.

**Cause.** libvirt replaces QEMU for every revert, and only one QEMU ever got the image. For an enrolled VM, libvirt's reason for that end was taken for a death.

**Fix.** `ferry-qemu` listens for an emulator for as long as its VM lives. If libvirt has ended QEMU, keeps snapshots of the domain, and has it active again without having shown it as off, the new QEMU gets the image. No agent hears of an end.
Nothing has tracked that QEMU's writes, so a move that had been offered fails at its Stop.

A QEMU that Ferry does not start can't be followed in that way. Its guest is `shut_down`, with the reason, and its host lists the domain. `ferry enrol` takes that as the same guest.

**What we did not do.** The library could refuse to save a snapshot with memory. That would take a working command away, and leave the revert to an older snapshot as it was.

**What failed.** At first the VM refused every Stop until it had seen that no move was offered. A second move could follow too soon for that, and failed too, in 1 run of 10. It now remembers which move it was.
We also demanded QEMU's word that libvirt had signalled it. An independent check of the fix, by a model, showed that a hung QEMU gives none: `revert_of_a_hung_qemu_fails`. Such an end is now followed too, and counts as a reboot.

**Test.** `snapshot_revert_ends_a_vm`, in both forms, failed before the fix. `test_libvirt_snapshots` reverts a VM that has arrived, restarts its agent, and moves it on. `RealVms.OneThatRunsAgainAfterItsShutdownIsEnrolledAsTheSameGuest` covers the leader.

**Cost.** If libvirtd hangs just after it has ended a QEMU, that end is reported up to a minute later. Any other death of QEMU beside a hung libvirtd is reported 10 s later.
