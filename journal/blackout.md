# Where the blackout goes

*2027-01-05*

**The problem.** A benchmark put the model's blackout at 0.60 ms, against 0.35 in version 0.1, and a real VM missed all three of its speed
targets. We logged the time of every socket call in the agents and guests, through a preloaded library. Unless it says otherwise, a figure
is from a shared machine of 32 cores at a load of 20 to 40.

## The model
We blamed the second round trip, from `Load` to `Run`. On a host with idle cores it takes 25 µs: over 60 moves of a 64 MiB guest, side by side, the median
blackout was 312 µs against version 0.1's 320. On busy cores it costs far more, for two reasons. Each wake-up may wait for another thread's time
slice to end. And the guest called `sched_yield` while it polled for `Run`, which once gave its core away for 2 ms.

Mean µs from the source's answer to `Stop` until the guest runs, over 40 moves on 4 cores that 3 busy loops shared. One run each, so small differences mean nothing:

| | µs |
| --- | --- |
| version 0.1 | 1,030 |
| `834f038` | 1,480 |
| the urgent thread and the guest's command thread ask for the shortest time slice | 1,090 |
| that, and the guest sleeps until `Run` (30 µs slower on idle cores) | 910 |
| that, and no bulk transfer while the guest loads | 600 |

We kept the short slices, and the guest now polls for 100 µs without yielding. The last row would delay a real VM's pages for the
milliseconds that its loading takes, so we left it.

The round trip could go altogether. The guest would run straight after loading, if it won a compare-and-swap on a shared word against
its agent's refusal. That was only argued: it makes promise 1 depend on a second recorded fact, to save about 0.1 ms.

## A real VM
A hybrid move of a 512 MiB VM on 2 Gbit/s, under TCG, with a blackout of 9.8 ms:

| ms | | what we did |
| --- | --- | --- |
| 1.3 | QEMU saves the devices | nothing |
| 0.9 | one more QMP command, and the last scan for dirty pages | they now overlap |
| 3.0 | 332 KB of state cross; the link needs 1.3 ms of that | smaller parts, and buffers that need no page faults: 2.4 |
| 0.9 | the state reaches QEMU | it is mapped instead of copied |
| 3.2 | QEMU loads it | nothing |
| 0.5 | the console's tail, and `cont` | the tail is written while QEMU loads |

So QEMU itself takes about 5 ms. Most of the state is firmware, and the next step would be to send that ahead of the stop. The last scan grows with the
VM, at about 1.2 ms for each GiB on each thread. Taking it out of the blackout would need the dirty sync to wait for it.

**The client's wait in hybrid mode** is the blackout and then the translator. In a profile of the new QEMU up to the client's answer, over three quarters
of the samples were in QEMU's own code, mostly TCG's. Nothing of ours can shorten that, and KVM has no such step.

**In post-copy** the first request makes about 350 faults, one after another, of about 0.45 ms each. About three quarters are on pages that the source's
sample never saw. They lie in a few runs, which we take for code that TCG runs from its own cache. The rest were in the working set,
but came late: it was fetched by address, and its first 2,900 pages were data that had been touched once. Ten moves each, side by side:

| | the client's longest wait, median (range), ms |
| --- | --- |
| the working set by address | 174 (98 to 229) |
| **by how soon each page was first seen,** from four samples | 165 (125 to 193) |
| that, and each fault's 32 neighbours next in bulk | 156 (98 to 189) |

The ranges overlap. We kept the ranking, which is three more samples, and dropped the neighbours, which would need a rule for each kind of guest.

## The result
At `fc5b147`, on an idle VM of 32 cores that had just been started. Medians, with the range of the runs:

| `one-guest-10g`, 12 alternating runs | version 0.1 | now |
| --- | --- | --- |
| blackout, ms | 0.28 (0.19 to 0.54) | 0.45 (0.30 to 0.96) |
| median fault, µs | 147 (129 to 170) | 181 (163 to 192) |

| `linux-one-guest`, 3 runs of ten moves, the four side by side | post-copy | hybrid | QEMU's post-copy | QEMU's pre-copy |
| --- | --- | --- | --- | --- |
| the client's longest wait, ms | 204 (198 to 208) | 81 (68 to 92) | 573 (540 to 581) | 422 (392 to 442) |
| blackout, ms | 15.4 (14.6 to 16.6) | 14.9 (13.3 to 16.0) | 38 (25 to 53) | 10.2 (10.2 to 13.2) |

So the model is still slower than in version 0.1, and the real VM still misses its targets. We expected the model to be level, as it was on the
shared machine, and have not isolated the difference. There, the steps from reading a fault to receiving its page took 35 to 50 µs in both
versions. So look next at what follows: installing the page, mapping it, and waking the vCPU.
