# After a storm: the ledger against the whole bitmap

*2027-01-04*

**Problem.** When a switch comes back, every migration behind it must learn at once which pages
arrived, over one uplink, while its vCPUs are blocked. QEMU sends the whole bitmap first: 16 MiB for
512 GiB.

**Both were built.**
- *The ledger* (kept): the hello lists the fetches that went unanswered, with a count and digest of
  the held set, and asks for the blocked pages. Only if the digests differ does a map follow, as
  ranges, and faults are served meanwhile.
- *The whole bitmap* (commit c9689be, undone by a9da1a9): at each resume the destination streams the
  raw bitmap, and nothing is served until the source has it.

**In the simulator** (`ferry-storm --uplink-mbit N`, from `tests/sim/storm` at `1594943`; it checked nothing, and has since gone): the real cores of 300 guests
of 512 GiB, each half moved and with 20,000 scattered pages besides, four vCPUs blocked, one evenly
shared uplink, a cut of 15 s. Seconds from the heal until the last guest's vCPUs all run again:

| uplink | ledger | ledger, every source's agent restarted | whole bitmap |
| --- | --- | --- | --- |
| 1 Gbit/s | 0.29 | 0.26 | 40.4 |
| 10 Gbit/s | 0.23 | 0.23 | 4.1 |
| 40 Gbit/s | 0.23 | 0.23 | 1.1 |
| bytes to agree, each | 169 to 175 | 62,000 | 16.8 million |

The simulation charges nothing for CPU or TLS, and has no TCP, so these are floors. Nearly all of the
ledger's time is the wait for the next SYN. With restarted sources, bulk waited for the map until
0.46 s at worst, at 1 Gbit/s.

**On real processes** (`scenarios/storm-giants.json`: 8 guests of 512 GiB come back to 50 Mbit/s). One
run each, on a machine busy with other work:

| | ledger | whole bitmap |
| --- | --- | --- |
| `resume_s.max`, `unblock_s.max` | 0.16, 0.16 | 20.2, 20.2 |
| `reconcile_bytes.max` | 167 | 16,779,153 |
| `stall_s.mean`, with the 15 s cut | 17.9 | 36.7 |
| `job_s` | 73.6 | 74.4 |
| promise 4 | held | broken for all 8 |

**Why the ledger.** The bitmap's time is guests times size over the link, and since all share the
link, all finish last together: the median was within 3% of the worst. The job takes no longer, so
the whole cost is stall, the number that we care about. At 40 Gbit/s the bitmap would do, but an uplink
that has just come back is when one can least count on its speed.

**What it costs.** The source keeps a mirror of the held set, 16 MiB at this size, and the two must
count alike. The simulator checks at each resume that they do, and found
[one case](bugs-found.md) in which they didn't; the map caught it, as it is meant to.
