# Local disks: rounds of dirty blocks, and marks that say which copy is true

**State: written, and not yet compiled, run or measured.** The figures below are those of a prototype in Python.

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

## What checks it
The Spin model, the tests under fake time and `./dev sim --disks` all drop unsynced writes at a loss of power. The lab's pools are in memory and drop none, so its runs show the marks and the bytes, but no missing sync.
The simulator's disks are off by default, since no campaign has yet shown that its other checks allow for them. Without the flag its seeds draw as before.

## What real VMs still need
- `ListDisks` in `ferry-qemu`, by dirty bitmaps on each disk's *file* node, also between the save and the freeze.
  - QEMU won't export the file under a qcow2. Merge its bitmap into a `null-co` node of exactly the file's size, and export that.
  - A growing qcow2 defeated that merge 200 times running. Limiting writes to 20 a second, just for the merge, brought it to at most 5 tries.
  - The merge stalls QEMU for 30 to 40 ms a TiB at a granularity of 4 KiB, and 2.5 ms at 64 KiB. QEMU has one NBD server.
- Files that grow, paths that the domain names, several pools for one guest, bases that the destination has, and block devices.
- A waiting copy writes to a qcow2 at its Load. After a refusal those blocks must be fetched again, if the copy is ever reused.
- Starting a VM again from its `CURRENT` copy, and refusing to start or enrol it from any other.
- Reserving no RAM during the first round, and slowing a guest that outruns its link.
