# Replacing the pacer

**The problem.** The [third pacer](seeing-queues.md) had 39 constants and no named states, and it had been tried only on empty
links. Beside one bursty TCP flow a migration got 2 to 4% of that flow's rate. Under 5% loss a 128 MiB guest stalled for 7.5 s. When
a switch came back with a thin uplink, 300 migrations paused 4,459 times, and the slowest resumed after 25 s.
[congestion.md](../docs/congestion.md) describes what replaced it.

## The storm
The small storm has 80 migrations on 8 hosts, and 12 Mbit/s. Single runs, on a busy machine:

| design | pauses | slowest resume, s | slowest unblock, s |
| --- | --- | --- | --- |
| `d9a3d6e` | 706 | 9.6 | |
| each migration rations its own faults; longer silence limits | 279 | 5.6 | 13.9 |
| one ration for the host; a queue of dials | 80 | 1.8 | 2.9 |

- *Slowing bulk cannot cure it.* One outstanding fault for each guest is 1.2 MB, and the thin uplink's queue holds 31 kB.
- *One migration hears too seldom.* At 19 kB/s it has a round every second or so. A host pools ten of them.
- *The destination waits, not the source,* so the time from a fetch to its answer still measures the network.
- *Equal spacing synchronised a host's migrations.* They lost a quarter of their packets at a ninth of their share, until it was jittered.
- *Growing by a share in each period was unfair,* as the faster host has more periods. It now gains the same each second.
