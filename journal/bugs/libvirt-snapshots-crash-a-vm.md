# libvirt-snapshots-crash-a-vm: ordinary external snapshots crashed a VM under QEMU 7.2

**Fixed.** Found by a model that tried public reports of bugs in libvirt and QEMU against Ferry.

**How it showed.** A backup took a snapshot of four disks in turn, with no move. QEMU aborted in `qcow2_get_specific_info`, and the VM was lost: in 3 runs of 3 with reads of 10 ms, and in 3 of 3 with 2 ms. Plain libvirt and QEMU 10 survived.

**Cause.** Ferry's own monitor passes libvirt's job lock. It listed QEMU's nodes unless `query-block-jobs` showed a job, and that omits `blockdev-create`, which has a half-opened node. This was [the same question's second crash](libvirt-blockpull-crash.md), and five places asked it.

**Fix.** Only `drives::list_nodes()` asks it now. It has the library in QEMU hold libvirt's commands back, lets the one that QEMU may have read finish, and lists the nodes only if `query-jobs` shows none at work. Only a command can begin a job, so there is no gap.

**A wrong step.** At first a creation also made the VM unmovable, so a job that met a slow snapshot failed. A handover waits for libvirt's lock, and so never meets one.

**Another.** The check for dropped images at first failed beside a job, so a backup kept a VM stopped after an abort. It now asks `query-block` then, and spoilt bitmaps are mended once the job has ended.

**A second bug behind it.** A handover put its pin down while a snapshot was under way. The snapshot took effect, but failed with `NAME.xml.new: Is a directory`. A handover now waits for libvirt's job before it pins. A snapshot that begins just after the pin still fails so, as it did in 0.4. The move is aborted, and the definition's file used to go on naming the old image. Now the source defines the domain again if a disk's source has changed under the pin (`snapshot_between_pin_and_lock`). The wrong answer is an expected failure (`answer`). Two orders of the steps would close that, and neither was built. If the lock came first, a crash before the pin would leave a lock that nothing finds, since only pins are searched for. If the sleep came first, libvirt would refuse the snapshot, but an enrolled VM would then need libvirt to undo a handover that has not begun. Nothing is lost as it is.

**Not chosen.** `query-jobs` alone would only narrow the gap. `query-block` is safe, but names no node beneath the top one, and gives a file's name in several forms. libvirt's lock can't be taken without a worker and a connection of its own.

**Cost.** libvirt's commands wait for three queries. A Load holds nothing, since the arrival's job keeps changes out, but has one more short query in the blackout. That was not measured.

**What is left.** A VM that was enrolled as it ran is asked through libvirt, whose lock keeps queries out of snapshots and copies. By reading, `backup-begin` lets queries in, so one could begin between our two questions. libvirt's own `domstats` has the same gap.

**Test.** `snapshots_in_a_row_kill_a_vm`, also `move`, and `qmp_test.cc` for the order of the steps.
