# Real VMs' local disks: bitmaps on the files, and paths that follow the marks

**State: it works, on QEMU 7.2 and 10. It has been timed only on a machine that had other work.** [local-disks.md](local-disks.md) has the prototype, the rounds and the marks.

## The problem
A model's disk is one file of a fixed size, which Ferry made and alone opens. A real VM's are its owner's. They have paths that its XML names, they grow, they share bases with other VMs, and anybody can start a VM from them.

## Decisions
All were argued.

- **Each move names the files, and the guest's description does not.** A disk can be plugged in at any time, and a description never changes. A leader of the last release names none, and the source refuses its order.
- **A hard link says which file a mark is about.** A path can be given to another file at any time, and an inode's number can be used again. With a link, Ferry deletes only within its own folder, and `link()` can't overwrite.
- **A stale copy loses its path.** A check in Ferry would stop only Ferry, and `virsh start` or Nova would go ahead. A hook of libvirt's would miss plain QEMU. It leaves a gap between a host's boot and its agent's first look.
- **The true copy has no mark at rest.** With a mark for life, each shutdown, release and deletion would need a rule, and a mistake in any would delete an owner's disk.
- **Deleting a guest keeps a doubtful copy.** For a model that deletion is the operator's word. But one deletes a lost real VM in order to start it again.
- **Bases are compared by SHA-256.** A name and a size prove nothing, and a wrong base corrupts the VM in silence. Each host reads a base once, until it changes.
- **A qcow2 image has 64 TiB of block numbers.** So the row of blocks never changes, and the rounds' protocol stays as it was. Empty stretches cost one answer.
- **QEMU starts only after the first short round.** It can't open half an image, and this also takes no memory during round 0. The planner still counts that memory, since a copy of hours should not end in a refusal for room.
- **A new bitmap is added before the old one is read.** A `transaction` could swap them at once, but it drains every disk. The price is that a few blocks are sent twice.
- **The NBD server lasts for one reading.** QEMU has only one, and libvirt's backups need it. The price is about a dozen commands a round, some of them in the blackout. So real VMs rest for 100 ms between short rounds.
- **libnbd reads the bitmap.** The prototype spoke NBD itself.
- **The limit on writes is a lease of 0.3 s.** So no crash needs a record to undo it. It is set only on a drive with no limit, and its group's name says that it is Ferry's. So there is no owner's limit to bring back.
  Only a policy can allow it, since it is the owner's loss. It is reported beside the stall, because a slowed VM does not stand still.
- **A device needs a stamp.** A right path and size could be any other VM's volume. The stamp names the move, so an old one is worth nothing.

## What an independent check of the QEMU side found
The code had never run. Eleven of its twelve tests passed at once, and the twelfth asked for a mode that an enrolled VM lacks under QEMU 7.2's emulator.

| what | how it showed | the change |
| --- | --- | --- |
| The successor of a created VM's `ferry-qemu` left its bitmaps and its limit on writes in QEMU for ever. After a revert, a move waited two minutes for bitmaps that were gone | reading | Both start afresh, and clear away all that has Ferry's name |
| A restart of libvirtd aborted an enrolled VM's copy, and any block job a created one's. The agent's two minutes of patience covered only the lists, and it gave a move up as soon as its VM was called unmovable | a real VM | That patience covers any obstacle, until the memory's copy begins. The stop checks everything again |
| An enrolled VM was reported before its disks were known, so its first move named none, and was aborted | a roll under Nova | On a host with pools, `ferry-qemu` looks before it first answers |
| Every destination refused a local disk with `cache='writeback'`, since its early check saw the mode without its source | a real VM | The mode is left out with the source |
| The wait for a round's list counted as that round's time. Through a busy libvirt a round took 0.7 s, and five such rounds would call any VM unmovable | reading, after a slow run | A real VM's round is timed from its list |
| Three tests raced their moves to make a cut, a discard or a look, and one needed a busy guest to outrun its link | reading | The destination's `ferry-qemu` is frozen meanwhile, so the rounds go on. A boot sector does the writing |

About 50 further moves and aborts of a Linux VM had the files of both hosts compared at each handover, and its ledger read back at the end. No byte differed, and no bitmap, export, server or limit was left.
They covered created and enrolled VMs, both modes and both QEMUs; a TPM, an I/O thread, the host's cache and virtlockd; refusals after the commit; kills of `ferry-qemu` while its NBD server was up;
and, in mid-move, cuts, restarts of libvirtd, snapshots, a commit, a copy, backups, a checkpoint, a resize, a hot-plug, an unplug and a suspension. Tiny VMs covered UEFI, two overlays on one chain, a commit into a base, a revert, a release and loop devices.

**Not mended.**
- A raw disk that is shrunk and grown back between two looks loses the bits of its tail, by reading. QEMU sends no event for a resize. The owner has destroyed that data, but the destination would have it in place of zeros.
- The brake on a growing qcow2 image is no job's choice, and is not reported. At a load of 110, an enrolled VM whose every write grew its image made 60 writes a second in short rounds, against 200 before. A created one made 240, against 260.
  An export of the file's own bitmap would need no merge. But it marks the bitmap busy, and by its source QEMU then aborts if the file grows. That was not tried.

## Figures
[performance.md](../docs/performance.md#local-disks) has the table. No quiet machine was free, so the runs had loads of 20 to 260.

- The waits for a write miss their goal, and are worse than the peer's. Ferry asks QEMU nothing in a cut. But the figure includes the moment after the heal, when the destination syncs to the guest's own disk. The cause was not found.
- At a load of about 20, the median blackout was 30 ms, against 24 on shared storage. At 60 to 200, six pairs of runs added -60, 2, 42, 52, 63 and 167 ms, and the peer's added 68 to 326.
- On 10 Gbit/s, three runs reached 0.93, 0.79 and 1.18 of the rate at which `dd` copied the same file. One at a load of 260 reached 1.0 Gbit/s, and the peer 1.3.
- `./dev stock 12` moved a KVM guest with a local overlay there and back through cuts, under AppArmor. It needs `slow_disk_writes`, since its emulated link is slower than its disk. In an earlier run that guest hung on its source, as in [an open bug](bugs/libvirt-guest-hung-after-a-move-on-an-emulated-host.md). Debian 13 has not run this step.
- Four rolls through a switch's reboot of 25 s each moved four VMs, in 45 to 53 s. Redis had answered 2,573 to 11,872 requests, and had every confirmed write after the loss of power.
  The leader aborted four moves in all, and made them again. The two that were looked into had yet to report a byte when their source fell silent.
- `scenarios/disks/main-job-disks.json` is the main job with disks on three guests in ten. It has not been run.

## Left out
- Bases and the late start of QEMU are in neither a Spin model nor the simulator.
- Several pools for one VM, and a preference for hosts that have its bases.
- The reuse of an aborted copy. A waiting copy writes to a qcow2 image at its Load, so those blocks would have to be fetched again.
- The removal of a base that only one VM used, such as its config drive.
