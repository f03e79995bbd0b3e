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

**Not known then.** No real machines were used until [the trial below](#on-real-machines). There the pacer has had 0.3 of plain TCP's rate while cores were stolen, which the lab's stolen cores don't imitate. If TCP within the link cures that, it should be kept, since it cost the main job nothing that we could see.
The patch does not yet yield for a split guest that another host is sending to the same destination.

## On real machines
*2027-01-10.* **The question,** written before the run: why does a move reach only 0.3 of plain TCP where a hypervisor steals cores, and does pre-copy under the kernel's TCP mend it? One machine can't say, since the lab's stolen cores don't imitate it.

**The method.** Four of eight machines were emptied onto the other four, each of three guests of 1 GiB, in hybrid mode with whole handovers. The four designs ran three times in turn, after one run to warm the machines.
The machines were VMs of 8 cores, joined by tunnels with packets of 60,000 bytes and a least round trip of 1.3 ms. Their speeds differ and vary. Up to 35% of an end's cores were stolen during a pair's moves, and we could not choose when.
Plain TCP ran for 4 s after each job, on 16 streams of BBR for each source, so it may have met other theft. `ss -ti` and the agents' threads were sampled twice a second.

| | the pacer | a roomy pacer | TCP within the link | plain TCP |
| --- | --- | --- | --- | --- |
| the job, s | 34.5, 38.8, 38.9 | 35.4, 33.5, 29.6 | 47.5, 47.7, 49.3 | 36.4, 43.8, 49.8 |
| a pair's rate over plain TCP's, with under 15% stolen: median (pairs) | 0.84 (10) | 0.88 (10) | 0.54 (19) | 0.58 (16) |
| with 15% or more | 0.66 (8) | 0.53 (5) | 0.58 (2) | 0.55 (3) |
| the worst pair | 0.26 | 0.39 | 0.48 | 0.47 |
| lost time, ms: mean, worst | 11.7, 43 | 11.6, 67 | 9.4, 23 | 11.4, 44 |
| blackout, ms: mean, worst | 10.9, 43 | 10.7, 65 | 8.6, 23 | 10.0, 41 |
| CPU s a GiB, with reserving | 4.1, 4.4, 4.8 | 5.5, 3.9, 3.9 | 3.1, 3.2, 3.4 | 3.1, 3.6, 3.6 |
| lanes in use, median | 4 | 4 | 1 | 1 |
| with 15% stolen at the source, a lane had bytes queued and room in TCP's window | 75% | 72% | 53% | 45% |
| had bytes queued, and that window was full | 8% | 19% | 44% | 54% |
| had nothing queued | 17% | 9% | 4% | 2% |

All 13 runs kept the promises, and every move was whole. One run of the roomy pacer had a false pause.

**The patch does not mend it.** It never fell as low as the pacer, but it reached only 0.55 where 0.8 was wanted, and its jobs took about a quarter longer. Two things hold a move back here.

1. **One flow gets about half of what these paths carry.** A separate test, with no Ferry, ran twice for 3 s on each pair. On the three slower pairs the medians were 605 Mbit/s for one stream of Reno, 1,200 for four, and 1,040 for 16 of BBR.
   The patch sees its own queue and keeps to one lane, so it gets exactly one stream's rate: 450 to 660 Mbit/s on those pairs. We don't know what in the network limits a flow.
2. **The pacer slows down when cores are stolen, and TCP hardly does.** One pair carried 859 Mbit/s under the pacer with 2% stolen, and 516 and 557 with 28 and 29%. Under TCP another carried about 610 with up to 6% stolen, and about 580 with 14 to 19%.
   In a traced move on a source that lost 20 to 50% of its cores, the four lanes' pace swung between 0.3 and 2.0 Gbit/s in all, from one second to the next. Their sockets mostly held unsent bytes, and TCP's window had room. Round trips were 3 to 23 ms.
   No thread of the agent used over 6% of a core, or waited over 2% for one. So the pace is the limit, and neither the processor nor, for the most part, the window of fetches.
   The likely cause is that a stalled machine lengthens the round trip, which the pacer takes for a queue of its own making. Its decisions were not logged, so that is an inference. Each move also took about 3 s to reach its pace.

**Wrong guesses.** *That the pacer uses a single lane on a slow machine:* it used four. *That the small window is the cause:* eight times as much room did not help where cores were stolen, though its jobs were an eighth shorter.

Only two pairs under TCP had over 20% stolen, and none had the 60% that makes [the tails at full size](where-the-time-goes.md#what-now-stands-in-the-way), where the pacer's hosts had 0.13 and 0.22 of plain TCP's rate. There even one lane of TCP may be the quicker.

**The choice.** The pacer stays for now, and the patch is not taken as it is. The design to try next is pre-copy under TCP **on four lanes**. Four plain streams of Reno were 1.15 times as fast as the yardstick, TCP lost little to theft, and it cost no lost time.
That design has not been run. It takes four flows' share beside tenants, which is why the patch kept to one lane, so it must be measured there too.

It has since been [built, measured and taken out](precopy-by-loss.md), since it lengthens handovers.
