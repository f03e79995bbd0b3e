# What the pacer is for

*2027-01-10*

**The problem.** The pacer keeps faults from waiting behind bulk, but by default nearly every move is whole, and has no faults. It also keeps growing bugs, the last of which were [crawls](bugs/transport-crawl-on-a-long-round-trip.md).
[An earlier trial](tcp-or-pacer.md) of plain TCP was judged by one neighbour's wait for a page. This one is judged by lost time and the job's time.

**The designs.** [The patch](experiments/precopy-under-tcp.patch) has each as a switch, and [precopy_trials.py](experiments/precopy_trials.py) has the scenes. All four leave a round trip of over 50 ms to TCP.

| | switches | while the host sends no split guest, and the channel has had no ration |
| --- | --- | --- |
| the pacer | none | nothing changes |
| a roomy pacer | `ROOM=8` | the window is up to 8 MiB, and not 1, so fetches are larger |
| TCP within the link | `TCP=1,ROOM=8` | that window; with up to four senders, only `--link-mbit` limits the lanes |
| plain TCP | `TCP=2,ROOM=8` | the same, and lanes have no pace at all |

**The figures.** Each is one run, in hybrid mode with whole handovers, on 32 AMD EPYC cores of a VM. CPU is both agents' seconds a GiB, less reserving.

| | the pacer | a roomy pacer | TCP within the link | plain TCP |
| --- | --- | --- | --- | --- |
| the main job: time, s | (76.2) | 78.9 | 77.1 | 77.9 |
| its lost time, ms | (5.2) | 6.8 | 6.1 | 5.8 |
| its CPU, with reserving | (4.82) | 4.72 | 4.49 | 4.44 |
| 2 GiB on 4 Gbit/s: time, s; CPU | 5.46; 3.87 | 5.14; 3.30 | 4.96; 3.04 | 4.96; 3.62 |
| an idle 16 GiB on 100 Gbit/s | 4.27; 2.86 | 4.28; 2.92 | | 4.25; 2.89 |
| a busy one | 5.03; 3.72 | 5.06; 3.67 | | 5.05; 3.65 |
| its lost time, ms | 84 | 81 | | 91 |
| 1 GiB on four cores, 40% stolen: time, s, in two runs | 3.06, 3.87 | 2.85, 3.28 | 2.86, 3.55 | 6.43, 3.28 |
| share beside two flows on 25 Gbit/s | 2.3 | | | |

The figures in brackets are older ones, from `docs/performance.md`. The pacer's own run of the main job came first on a fresh VM, whose cores then waited for its host. It took 163 s and lost 65 ms, and we don't count it.
Three runs of the idle guest took 16 to 28 s for the same reason. The row for 4 Gbit/s and the first run on stolen cores are from that spell too.

These ran on 32 cores at a load of 100 to 230, with a draft that did not count senders:

| share of a tenant's flow | the pacer | TCP within the link |
| --- | --- | --- |
| eight flows, 1 Gbit/s, a queue of 5 ms | 2.2, 3.6 | 0.8, 2.1 |
| four flows, 1 Gbit/s, 100 ms | 1.4 | 1.5 |
| four flows, 4 Gbit/s, 5 ms | 1.1, 0.8 | 1.2, 1.0 |

**The choice.** The pacer stays, for round trips of up to 50 ms. TCP shortened neither the main job nor its lost time, and the pacer would still be needed for split guests and crowds, so nothing could have been deleted.
TCP's gains are under a tenth of the main job's CPU, a tenth of the time on 4 Gbit/s and on stolen cores, and a fairer share in a shallow queue. Single runs can't tell those from noise.

**Wrong guesses.**
- *That the pace holds back a move on 100 Gbit/s.* With no pace at all, the job and its CPU were the same on this processor. So a timetable of bursts would gain little here by itself.
- *That large fetches would take the main job's CPU to 0.6 of what it was.* They took it to between 0.92 and 0.98.

**Not known.** No real machines were used. There the pacer has had 0.3 of plain TCP's rate while cores were stolen, which the lab's stolen cores don't imitate. If TCP within the link cures that, it should be kept, since it cost the main job nothing that we could see.
The patch does not yet yield for a split guest that another host is sending to the same destination.

## On real machines
*2027-01-10.* **The question,** written before the run: why does a move reach only 0.3 of plain TCP where a hypervisor steals cores, and does pre-copy under the kernel's TCP mend it? One machine can't say, since the lab's stolen cores don't imitate it.
