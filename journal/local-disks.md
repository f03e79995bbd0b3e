# Local disks: rounds of dirty blocks, and marks that say which copy is true

**State: it works for model guests. [real-disks.md](real-disks.md) has what real VMs added.** The figures under "The options" are those of a prototype in Python.

## The problem
A host with one local disk could not be emptied, and a root disk, a swap disk or a config drive is enough. We found no product that promises that a disk's copy resumes
after a cut. QEMU's starts again from zero after a reset.

## The options
The prototype moved an emulated VM over 1 Gbit/s, with no TLS for disks. Its raw disk of 1 GiB held 768 MiB, and it wrote 500 random blocks a second. The first three rows rest on
three runs, and the others on one to three.

| | rounds over the files (chosen) | `--copy-storage-all` | with `--copy-storage-synchronous-writes` |
| --- | --- | --- | --- |
| added blackout on QEMU 7.2 / 10, median ms | 20 / 26 | 525 / 57 | 1 (7.2) |
| MiB sent beyond the data and RAM | 30 | 368 / 274 | 40 |
| the guest's writes a second | 500 | 480 | 107 |
| longest wait for a write in a cut of 25 s | 7 to 40 ms | 40 ms, or the whole cut if QEMU drains | 27 s |
| resumes after a cut of 60 s | 0.2 s | 48 s | not run |
| after a reset | goes on | starts from zero | not run |

A cut, a kill of each copier and a reset, in one move, sent 6 MiB again. Without the syncs, a loss of power left 58,474 pages wrong.

- **A mirror through a tunnel that resumes** lost. With the link down, one empty `transaction` stopped the guest's writes until the heal. A stop drains too, so no handover could be put off.
- **Passes through NBD at the guest's level** need a second qcow2 writer and LUKS keys. They were not built.
- **Post-copy for disks** works in QEMU, but one missing block hangs any drain, and on QEMU 10 a refused swap marked the image corrupt. Confirmed data would also depend on two hosts.
  So a disk is never split.

## Decisions beyond the prototype
These were argued, and not measured. [disks.md](../docs/internals/disks.md) describes the result.

- **The guest says which round is the last.** The obvious rule, "the first round after the stop", is wrong: an earlier channel may have closed that round already. The model has this as a mutant.
  With the guest's word, the source's agent needs no record of rounds, and the control block's format does not change.
- **Blocks travel as fetches and answers.** A push would save a round trip in the stop. But the operator's cap, rations, the pacer's samples and the search for a better path all hang on fetches, and would have needed twins.
  The destination says how many blocks it wants, and the source chooses which, so no list of dirty blocks crosses the link.
- **The position is not in the `Hello`.** The prototype put it there, and waited for its syncs before it dialled. A dial must not wait for a disk, so the position follows in a message of its own, once no write is under way.
  That also means that no two writes in flight ever touch one block, so they need no order.
- **One bound does three jobs.** At most 16 MiB are asked for or unsynced. That bounds what is sent again, the agent's memory and the dirty page cache. It costs rate if a sync takes over about 7 ms on 10 Gbit/s.
- **The note of the position is not synced.** It is written after the sync, for the next agent. A loss of power ends the move anyway.
- **The destination marks its copy during the Load,** and withholds any refusal until that mark is erased. Marking after the start would need no erasing, but a failed mark could then neither start the guest nor give it back.
  The price is that a destination whose storage hangs just then holds up a stopped guest.
- **The source reads past the page cache.** A buffered read that races with a hypervisor's direct write can leave a stale page there, which a later round would copy.
- **The agent opens the files, and takes no descriptor from the guest.** A guest could pass an `O_PATH` descriptor of any file, and reopening it for direct reads would lend it the agent's rights.
- **Each move gets a new folder.** So Ferry can overwrite only what it has made for that move. An aborted copy is not reused.

## What an independent check found
The rounds and the marks' protocol held from their first run. What was wrong lay around them.

| what | how it showed | the change |
| --- | --- | --- |
| A mark needed a new file. So no guest could leave a full pool, and one whose destination filled up at the commit stayed stopped: that host could neither mark its copy nor erase the mark | reading | A mark is written over a spare file, and the two are exchanged |
| A destination whose pool had failed could not refuse, though its mark had never changed | reading | `Pools` knows which marks are sure, and does not write those again |
| An order that was repeated after a reboot was turned down as `ABORTED`, which made a stale `LEAVING` copy `CURRENT` | reading | Only the outcome of a move that ran counts |
| A destination forgot its proof when the source freed its image, a tick before that source marked its copy. A loss of power then left a doubt about a living guest that nothing could settle | reading | The guest keeps the proof |
| An earlier agent may start a guest that has arrived whole, and leave its copy `ARRIVING`. That copy would have been deleted after the guest's death | reading | A running guest's copy becomes `CURRENT` |
| One folder under two pools' names had two cached marks, and the stale one could overwrite the other | reading | The file `owner` names the pool too |
| One damaged mark kept every guest of its pool from leaving | reading | It is only that pool's trouble |
| Only the local socket could free a lost guest's copies, or make its source safe | the design's own list | The leader settles them, and deleting the guest is the operator's word |
| An evacuation ended as `completed`, though its host was in doubt | real processes, while that was being added | It fails, and says why |
| A guest that outran its link was copied from zero for ever. One under an earlier agent was tried for ever | the design's own list; real processes | Both are unmovable |
| Short rounds fed the rate by which a whole handover is judged, which decays by 2% a sample. They also ended each of the pacer's rounds, and took a turn in post-copy mode | reading | They do none of that |
| The last round could stop a guest beyond its `max_lost_ms` | reading | The stop ends at that limit |
| A slow disk would have looked like slow firmware, and a cut of two minutes threw away a copy of hours | reading | Such a move teaches nothing, and is waited for as long as it has taken |

**A wrong guess.** At first two moves whose last rounds were late in every stop also made a guest unmovable. The simulator then failed a job that had room (seed 3618).
Lateness need not be the guest's doing, so it is now tried again like any other failure of a host or a path.

The leader does not set a source's copy aside because the guest runs elsewhere. That would rest on one host's word, where the proof does not.

## Figures
From one machine of 32 cores under a load of about 270, with pools in memory. They show that nothing is far off, and are no benchmark. Nothing was measured on real storage, or beside QEMU's copy.

| case | result |
| --- | --- |
| 256 MiB, three quarters of it data, and 500 writes a second; three moves | 202 to 205 MiB sent, with the writes of those 6 s. Stalls of 14, 17 and 46 ms, against 3, 4 and 12 ms with no disk |
| an empty disk of 1 TiB | moved in 2.6 s, with a stall of 100 ms. The aim is 25. The likely cause is the model guest, which makes and scans a bitmap of 32 MiB for each round |
| a switch's reboot and a reset | resumed within 0.12 s |
| 6,000 writes a second on 50 Mbit/s | two moves, no stop, and the job failed with the reason |

## What checks it
The Spin model, the tests under fake time and `./dev sim --disks` all drop unsynced writes at a loss of power. The lab's pools are in memory and drop none, so one test has a pool by FUSE that keeps only what was synced.
The model has 6.0 million states with three faults. It and its 11 mutants take 42 s of CPU, beside the builds. Three mutants of the code are caught too: a missing sync, a sync that comes too soon, and a skipped round.

`./dev sim --disks` has passed 6,000 seeds, of which the suite runs 2,000. Eight runs on real agents made about 100 moves under some 180 random faults: resets, cuts, hung streams, crashes of one agent or both, aborts, killed waiting copies, and pools that failed or hung. The disk was read back after each move.
Each run ended with a loss of power on both hosts, and the marks led to every saved write. Beside the previous release, an older leader moved a disk between newer agents, and no older agent sent or took one.

## What real VMs needed
- `ListDisks` in `ferry-qemu`, by dirty bitmaps on each disk's *file* node, also between the save and the freeze.
  - QEMU won't export the file under a qcow2. Merge its bitmap into a `null-co` node of exactly the file's size, and export that.
  - A growing qcow2 defeated that merge 200 times running. Limiting writes to 20 a second, just for the merge, brought it to at most 5 tries.
  - The merge stalls QEMU for 30 to 40 ms a TiB at a granularity of 4 KiB, and 2.5 ms at 64 KiB. QEMU has one NBD server.
- Files that grow, paths that the domain names, several pools for one guest, bases that the destination has, and block devices.
- A waiting copy writes to a qcow2 at its Load. After a refusal those blocks must be fetched again, if the copy is ever reused.
- Starting a VM again from its `CURRENT` copy, and refusing to start or enrol it from any other.
- Reserving no RAM during the first round, and slowing a guest that outruns its link.

## Twenty thousand seeds
Two of them failed. In seed 12052 a destination's agent restarted, set aside the copy of a waiting process that had died, and launched the next process on that same copy within the millisecond.
The simulator then made a second copy for the move, where the real pools fail the move with "its copy of the disks is gone". The simulator now does as they do, and its checks are unchanged.
By reading, the real agent could still make a second copy, if the first were also erased for room and the agent restarted again before the Load. So a move no longer creates a model's files.
In seed 19162 a guest outran its link twice and was rightly called unmovable, which the check "fits nowhere" did not know of. [breaking-disks.md](breaking-disks.md) has both changes.
