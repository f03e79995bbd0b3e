# Getting the controllers to 6,000 hosts

The figures are in [scale.md](../docs/scale.md). The machine was shared throughout, so where two
versions are compared below they ran at the same time, side by side, on 1,500 hosts in three cells.

**The first run** finished 229 migrations a second, read in 2.9 s at p99, and never recovered from a
killed leader. Part of that was the benchmark's own. A light host took a repeated order for a new
migration and erased a running guest; all of a cell's hosts shook hands on one thread; and all our
processes shared one scheduling group, and so one small share of the machine.

**Handshakes.** Hosts went unreachable 19,772 times in one run, and a sixth of the profile was
cryptography. We read that as a loop: a thread busy with handshakes sends no heartbeats, its open
connections time out, and they all dial again. It was fixed together with the scheduling, so we can't
say which mattered more. Handshakes are now chores that take turns with other
work, newest first, since in a flood the oldest have been given up. At 24,000 hosts the fleet still
did not come up. We then accepted the whole backlog at once, set up TLS only when a socket's turn came,
and gave chores 20 ms a turn instead of one step. That did not bring it up either, on a busier machine,
so those three changes are reasoned and not shown to help.

**Where a cell's time goes.** The profile was led by string comparisons in `std::map` and by `malloc`.

| | controllers' cores: idle, busy | reads: p50, p99 ms |
| --- | --- | --- |
| maps and glibc | 0.74, 2.60 | 29, 123 |
| a hash index over the maps (commit 738cfb8, undone by df7e752) | 0.70, 2.55 | 28, 99 |
| that, and jemalloc preloaded | 0.64, 2.27 | 23, 97 |

We expected a quarter from the index and got a fiftieth, so it went. jemalloc's tenth did not seem worth
another dependency. Idle cost was wake-ups, which no function in the profile stood for: rounding periodic
timers to shared slots took it from 0.69 cores to 0.44.

**A failover that never ended** turned out to be a guest shown as `unknown` for a moment after its move,
when the source's word overtook the destination's report. In a busy fleet there was always one. Such a
guest is now `running`.

**Coming back after a cut.** In one run of the lab, the four hosts of a rack cut off for 40 s were in
service again 0.14 to 0.37 s after the heal, and those behind a 45 s switch reboot, which must also redo
ARP, after 0.10 to 0.85 s.
