# Hybrid mode's passes, reservation, and busy pages without accessed bits

*2027-01-04*

**The problem.** With [one pass](hybrid-mode.md), a busy guest of 32 GiB was still split for a second. Dirty tracking was free in the
model, memory was reserved before the first byte, and the gain from busy pages rested on accessed bits that a real VM won't give.

## Copying a page twice
A second copy needs its dirty bit cleared again. If that copy is lost in a cut, the destination must not be left with the first,
which would now pass for clean.

| design | what makes it safe | verdict |
| --- | --- | --- |
| the source pushes dirty pages, and trusts a copy only once it is acknowledged | a third bitmap that survives a crash; without it, a first-pass run of zeros can mark a stale copy clean | argued |
| each copy carries its pass's number | a number for each page on both sides, and a review that compares them | argued |
| the destination lists the stale copies, discards them, and only then asks again (chosen) | a bit is cleared only while no older copy exists | no new recorded state; the link idles for the listing |

The source decides. It goes on while a pass leaves at most 80% of what it copied, within half of the guest's data in all. It never
throttles the guest. The old rule for giving up early stays, but not in a pass's last quarter: busy pages go last, so the end always looks bad.

One run of each at d8a21c4, on 32 quiet cores, in hybrid mode:

| | stall, s | split, s | lost work, s | wire over data | time over bound |
| --- | --- | --- | --- | --- | --- |
| 1 GiB that writes at a quarter of the link's speed: one pass (d9a3d6e) | 0.121 | 0.33 | not counted | 1.18 | 1.30 |
| the same, with passes | 0.010 | 0.016 | 0.20 | 1.24 | 1.36 |
| the main job, mean | 0.007 | 0.012 | 0.054 | | |
| 32 GiB on 25 Gbit/s | 0.38 | 0.39 | 1.8 | 1.25 | 1.61 |
| the same, on memory never touched before | 0.49 | 0.54 | 2.1 | 1.28 | 2.11 |

The big guest misses its targets of 0.1 s and 1.4. Its later passes are of scattered single pages, and those move far below the link's speed:
in one run on a busy machine, 210,000 and then 100,000 pages a second, against 500,000 in the first pass. The guest writes 200,000 a second, so
the passes stop shrinking. The next section says why. **Lost work is several times the
stall that remains.** It comes in faults of about a microsecond, and not in one wait, but a guest that runs flat out pays all of it.

**Wrong guess:** that a fetch arrives once. The simulator repeats packets, and the repeat cleared a bit for an answer that was thrown away.

## Why later passes were slow
**Wrong guess:** that scattered pages are dear. A profile of the later passes is as flat as the first's. The time went between the passes: a scan of the dirty
pages waits for the vCPUs to flush their TLBs after every 2 MiB, and meanwhile the link is idle and the guest writes on. A tracker now scans on one thread for
each 2 GiB, up to eight. A guest with big-guest's workload, one run of each:

| | pages left after each pass | stall, s | time over bound |
| --- | --- | --- | --- |
| 16 GiB, one thread; busy machine, cold memory | 448,000; 178,000; 115,000 | 0.24 | 2.06 |
| 16 GiB, eight threads; the same | 388,000; 109,000; 40,000; 20,000; 14,000 | 0.05 | 1.58 |
| 32 GiB, eight threads; a machine whose cores waited 21 s for their host | 909,000; 277,000; 118,000; 81,000 | 0.28 | 1.56 |

In the last run 1.4 s passed before the first byte, while the guest's memory was being write-protected. The first pass now [copies the part that is already protected](hybrid-by-default.md).
 A large guest's scan now takes cores from its host for some tens of milliseconds, in the guest's process.

## Outages that don't miss the split
One run of the main job's guests in hybrid mode, at 8b78827 on a busy machine: with its four outages at random times the mean stall was 0.004 s, and with each aimed
at a guest that had just been handed over it was 0.69 s. So hybrid mode makes an outage unlikely to catch a split guest, and no cheaper when it does.

## Dirty pages from the kernel
The model now uses the same write-protection and scan as a real VM, so `lost_work_s` is in the report. The source asks for each
scan. A guest that scanned on its own timer would either leave two intervals' writes for post-copy, or protect its busy pages again so
often that it paid for each of them every time. The last scan is in the blackout, which in this mode therefore grows by about 1 ms a GiB.

## Reservation
**Wrong guess:** that `fallocate` would take the memory without touching it, so that the guarantee could come first and the cost later.
Debian's kernels clear memory as they allocate it, and `fallocate` holds the file's lock, so it only made one thread do what
four had (20581f4). Now eight threads populate the image. A pre-copy runs meanwhile, and the handover waits for both.

A post-copy can't overlap: its transfer begins with the handover, which needs the room. It could pre-copy while it waits, but that brings
tracking and a longer blackout into the mode that has neither, to save about 0.01 s a GiB on memory that has been touched before. The planner
hides the wait for every move but a host's first.

## Without accessed bits
If the accessed bits are coarse or absent and show no pattern, the source watches the guest's writes for 1.5 s before a post-copy, or for
up to 9 s if the move is waiting for its turn anyway. That helps little unless the guest mostly writes: the main job's commonest guest, a quarter of whose
accesses write, took 755 faults with a bit for each page, 2,190 with none, and 1,910 with the watch (one run each, on a busy machine).
On a quiet machine it stalled for 0.14 s with `page`, 0.29 with `huge` and 0.32 with `none`, and the watch added 1.5 s to its move.
For such a VM the real remedy is hybrid mode.
