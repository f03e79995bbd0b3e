# Real VMs' local disks: bitmaps on the files, and paths that follow the marks

**State: written, but neither built nor run. Nothing here is yet measured.** Each figure is that of the prototype in [local-disks.md](local-disks.md), which also has the rounds and the marks.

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

## To be measured
`python3 -m bench.local_disks table` has these rows, and `roll` empties hosts through a switch's reboot and reads every confirmed write back.
`scenarios/disks/main-job-disks.json` is the main job with disks on three guests in ten.

| | goal | Ferry | `--copy-storage-all` |
| --- | --- | --- | --- |
| sent again after a reset | 16 MiB | not yet measured | not yet measured |
| resumes after a cut of 60 s | 1 s | not yet measured | not yet measured |
| longest wait for a write, in a cut | 50 ms | not yet measured | not yet measured |
| added blackout, also for a sparse 1 TiB | 25 ms | not yet measured | not yet measured |
| bytes beyond the data | 5% | not yet measured | not yet measured |
| rate on 10 Gbit/s | 0.9 of the link or the disk | not yet measured | not yet measured |

The blackout is the likeliest miss. The prototype added 20 to 26 ms, and the last reading here also starts and stops the server.

## Left out
- The Spin model and the simulator know nothing of paths, bases or the late start of QEMU.
- Several pools for one VM, and a preference for hosts that have its bases.
- The reuse of an aborted copy. A waiting copy writes to a qcow2 image at its Load, so those blocks would have to be fetched again.
- The removal of a base that only one VM used, such as its config drive.
