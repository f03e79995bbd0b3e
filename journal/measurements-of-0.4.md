# Measurements of 0.4
*2027-01-08*

[The final measurement](#the-final-measurement), at the end of this entry, has the verdicts that count. The sections before it measured earlier commits.

At those commits, a guest in hybrid mode loses 0.18 of what it did under 0.3 in the main job, about an eighth at 32 GiB, and 0.42 if it outruns its link.
But hybrid moves on 4 and 25 Gbit/s cost 17 to 29% more CPU, the main job's blackout is longer, and no target for a move's rate or CPU is met.
These runs repeat [the earlier comparison](size-and-speed-against-0.3.md), after [the last passes](last-passes.md), [the pacer's new ceiling](tcp-or-pacer.md) and [the weekend's fixes](weekend.md). They measure all changes since 0.3 together.

## Method
The scenarios, the command, the kind of machine and the columns are [as before](size-and-speed-against-0.3.md#method). In hybrid mode the new code had whole handovers, and forwarding was off.
Each series had a fresh machine, on which two commits took turns three times, the first one first.

| series | the first commit | the second | seeds | one turn |
| --- | --- | --- | --- | --- |
| A | 0.3 (`3884011`) | `e41ed73`, which has sixteen bulk threads | 97311 to 97313 | main-job, big-guest and big-guest-100g, all hybrid |
| B | 0.3 | `e41ed73`, with `kMostBulkThreads` set to 8 | 97411 to 97413 | main-job and big-guest-100g in post-copy; then outrunner and big-guest-100g in hybrid mode |
| two trials | `f3edb72` | the same, with eight threads and [heavy racks first](experiments/heavy-racks-first.patch) | 95101 to 95103 | big-guest-100g and main-job, both hybrid |

Ferry now has eight threads, so big-guest-100g is judged by series B. The hybrid main job and big-guest were not run again beside 0.3, as their moves have at most eight bulk lanes either way.
The commit that then removed [the rest of the code for sixteen lanes](experiments/page-path/sixteen-lanes.patch) was not measured.

There was no warm-up, and no run is left out. All 54 exited with 0, had no violations, and verified every guest.
**Two things favour the second commit.** The first one met cold memory in its first turn, and in both series 0.3 had the run that suffered most from the machine's host.
*Stolen* is the time for which that host kept the cores waiting in a run, summed over all 32.

## The targets
A ratio is of the medians.

| target | 0.3: median (range) | now | verdict |
| --- | --- | --- | --- |
| main-job, hybrid: a quarter of the lost time | 0.0297 s (0.0293 to 0.0302) | 0.0052 (0.0048 to 0.0059) | met: 0.18 |
| big-guest: a tenth of the lost time | 0.99 s (0.97 to 2.17) | 0.122 (0.119 to 0.126) | **missed**: a gain, to 0.124 |
| big-guest-100g: a tenth of the lost time | 0.90 s (0.89 to 0.94) | 0.105 (0.101 to 0.108) | **missed**: a gain, to 0.116 |
| big-guest: a blackout of 20 ms | 24 ms (22 to 32) | 33 (23 to 36) | **missed**. The median is worse, and the ranges overlap |
| big-guest-100g: a blackout of 20 ms | 20.3 ms (19.6 to 20.9) | 20.8 (18.9 to 21.0) | **missed** in two runs of three |
| both: no page fetched after it | 1,548 to 4,930 faults | none, and every move was whole | met |
| outrunner: half the lost time | 4.00 s (3.94 to 4.34) | 1.67 (1.56 to 1.97) | met: 0.42, but 0.499 on the worst seed |
| outrunner: under twice its data sent | 1.58 (1.58 to 1.60) | 1.77 (1.76 to 1.83) | met, but worse |
| main-job, post-copy: no more stall | 0.89 s (0.79 to 1.04) | 0.72 (0.70 to 0.88) | met: it is lower on each seed, though the ranges overlap |
| big-guest-100g, hybrid: 0.4 of the job's time | 11.3 s (11.1 to 11.3) | 9.3 (9.3 to 9.9) | **missed**: a gain, to 0.83 |
| big-guest-100g, post-copy: 0.4 of the stall | 4.84 s (4.82 to 5.59) | 3.16 (3.10 to 3.21) | **missed**: a gain, to 0.65 |
| the same: a fault's p99 under 1 ms | 2.06 ms (2.03 to 3.36) | 1.09 (1.07 to 1.15) | **missed**, but a gain |
| big-guest: 1.3 times the link's bound | 1.47 (1.43 to 1.58) | 1.36 (1.36 to 1.37) | **missed**, but a gain |
| main-job, hybrid: half the CPU, less reserving | 4.04 (3.94 to 4.06) | 4.73 (4.65 to 4.85) | **missed**, and worse: 1.17 |
| an agent keeps under 64 MiB for a move, apart from what grows with the guest | 40 MiB in all, at 32 GiB | 172 in all; 52 in post-copy | met by subtraction: digests take 132 MiB |
| the roll, hybrid: 0.85 of the time, with no more stall | 88.1 s (80.8 to 88.9) | 79.7 (79.1 to 83.6) | **missed**: 0.90, and the ranges overlap. The stall is lower |
| the roll, post-copy: 0.85 of the time | 86.7 s (86.2 to 92.8) | 71.4 (71.3 to 75.4) | met: 0.82 |

**These runs say nothing of the other targets.** The verdicts below rest on the pages that they link to, which measured earlier commits, often once or on a busy machine.

| target | verdict |
| --- | --- |
| a blackout of 50 ms at 512 GiB | **missed** in [two runs of three](last-passes.md#where-each-target-stands) |
| a guest stands for under 1 s in a cut between just its two hosts | [met](forwarding.md#what-it-gains) |
| an idle 16 GiB on 100 Gbit/s: 0.85 of iperf3's rate, for the CPU of QEMU without TLS | [both **missed**](page-path.md#the-roofline-and-what-is-left) |
| between real machines, 0.9 of plain TCP's rate | not measured then; [**missed** since](../docs/scale.md#between-two-real-machines-with-no-cap) |
| 0.5 to 2 of a tenant's share | [met](tcp-or-pacer.md) beside a steady flow and short bursts; **missed** in one run of three of busy-destination |
| another host's split guest stalls no longer | **not shown**: [the ranges overlap](tcp-or-pacer.md), and 0.3 was not among them |
| 0.9 of iperf3's rate with half of each core stolen | **missed**: about that in [one series](tcp-or-pacer.md), and less in the other |
| transport-stolen-cores, transport-crawl and transport-overwork are fixed | **missed**: [all are open](bugs/README.md) |
| `in-flight-2000` costs no more | **not measured** beside 0.3 |
| guests leave a pair that can't connect within 15 s; a slow, a flapping or a refusing host holds up no job | [met](grey-hosts.md), with the gaps that that entry lists |
| a roll goes on past a flapping switch, a veto, and the death of a guest that it never touched | [met](weekend.md), unless all of that rack's hosts have the patch |
| a cell that is 82% full is rolled, and groups stay spread | [met](placement.md) in unit tests, but [an election can leave it stuck](weekend.md#making-room) |
| a rough weekend ends by itself, within 1.15 times a calm one | it ends by itself, but [its time is just **missed**](weekend.md#the-first-whole-rough-run) |
| bad firmware halts that roll as early as under 0.3 | [met](../docs/scale.md#a-weekend-that-needs-nobody) |

## Every run of series A
**main-job, hybrid.** All 62 moves of each new run were whole. The mean blackout is two thirds longer, and the longest nearly three times as long.

| | lost time, s | stall, s | lost work, s | blackout, ms | the longest, ms | page faults | their p99, ms | the job, s | slowest resume, s | CPU | less reserving | bytes over data | memory, MiB | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97311, 0.3 | 0.0302 | 0.0051 | 0.0251 | 2.02 | 4.67 | 1,809 | 1.19 | 88.1 | 0.07 | 4.98 | 4.04 | 1.10 | 37 | 8 |
| 97311, now | 0.0052 | 0.0039 | 0.0013 | 3.44 | 13.7 | 0 |  | 79.7 | 0.08 | 4.89 | 4.73 | 1.09 | 47 | 6 |
| 97312, 0.3 | 0.0297 | 0.0058 | 0.0239 | 2.19 | 4.48 | 1,713 | 1.68 | 88.9 | 1.85 | 4.21 | 4.06 | 1.08 | 36 | 62 |
| 97312, now | 0.0059 | 0.0045 | 0.0013 | 3.96 | 13.4 | 0 |  | 83.6 | 0.79 | 5.00 | 4.85 | 1.08 | 55 | 81 |
| 97313, 0.3 | 0.0293 | 0.0056 | 0.0236 | 2.05 | 5.98 | 1,493 | 2.80 | 80.8 | 0.11 | 4.09 | 3.94 | 1.10 | 38 | 9 |
| 97313, now | 0.0048 | 0.0037 | 0.0011 | 3.23 | 11.6 | 0 |  | 79.1 | 0.57 | 4.83 | 4.65 | 1.08 | 54 | 1 |

**big-guest, hybrid.** The link's bound is 11.0 s. The CPU, less reserving, rose by 19%.

| | lost time, s | stall, s | lost work, s | blackout, ms | page faults | their p99, ms | the job, s | over the bound | CPU | less reserving | bytes over data | memory, MiB | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97311, 0.3 | 0.985 | 0.170 | 0.815 | 24.0 | 4,930 | 1.88 | 16.1 | 1.47 | 4.48 | 3.78 | 1.20 | 40 | 0 |
| 97311, now | 0.126 | 0.0326 | 0.094 | 32.6 | 0 |  | 14.9 | 1.36 | 4.78 | 4.57 | 1.17 | 172 | 0 |
| 97312, 0.3 | 2.17 | 0.171 | 2.00 | 32.0 | 2,292 | 2.81 | 17.4 | 1.58 | 4.28 | 4.12 | 1.20 | 41 | 25 |
| 97312, now | 0.119 | 0.0359 | 0.083 | 35.9 | 0 |  | 15.0 | 1.36 | 4.53 | 4.25 | 1.17 | 172 | 0 |
| 97313, 0.3 | 0.967 | 0.126 | 0.840 | 21.9 | 1,719 | 2.89 | 15.7 | 1.43 | 3.99 | 3.84 | 1.19 | 41 | 0 |
| 97313, now | 0.122 | 0.0235 | 0.099 | 23.5 | 0 |  | 15.1 | 1.37 | 4.85 | 4.62 | 1.18 | 171 | 0 |

**big-guest-100g, hybrid, with sixteen threads.** The bound is 2.75 s. The job takes 0.73 of 0.3's time, for 23% more CPU, and the guest loses 0.14 as much.

| | lost time, s | stall, s | lost work, s | blackout, ms | page faults | their p99, ms | the job, s | over the bound | CPU | less reserving | bytes over data | memory, MiB | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97311, 0.3 | 0.850 | 0.113 | 0.737 | 19.9 | 1,449 | 2.68 | 10.8 | 3.93 | 3.71 | 3.57 | 1.16 | 41 | 0 |
| 97311, sixteen | 0.122 | 0.0274 | 0.094 | 27.4 | 0 |  | 8.7 | 3.17 | 4.65 | 4.38 | 1.14 | 178 | 2 |
| 97312, 0.3 | 1.09 | 0.150 | 0.940 | 23.8 | 2,225 | 2.67 | 11.8 | 4.29 | 4.02 | 3.84 | 1.17 | 40 | 3 |
| 97312, sixteen | 0.116 | 0.0275 | 0.089 | 27.5 | 0 |  | 7.7 | 2.81 | 4.53 | 4.31 | 1.14 | 178 | 0 |
| 97313, 0.3 | 0.859 | 0.127 | 0.732 | 17.7 | 3,050 | 2.29 | 10.8 | 3.91 | 3.65 | 3.50 | 1.16 | 41 | 0 |
| 97313, sixteen | 0.140 | 0.0337 | 0.106 | 33.7 | 0 |  | 7.8 | 2.85 | 4.62 | 4.39 | 1.14 | 178 | 1 |

## Every run of series B
**main-job, post-copy.** The stall outside outages and the CPU show no change. So the lower stall comes from the outages, and depends on which guests they catch split.

| | lost time, s | stall, s | stall outside outages, s | lost work, s | blackout, ms | the longest, ms | page faults | their p99, ms | the job, s | slowest resume, s | CPU | less reserving | bytes over data | memory, MiB | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97411, 0.3 | 1.04 | 1.04 | 0.381 | 0.0007 | 1.53 | 4.86 | 79,286 | 4.03 | 92.8 | 0.09 | 7.95 | 7.04 | 1.05 | 31 | 271 |
| 97411, now | 0.875 | 0.875 | 0.229 | 0.0002 | 1.72 | 5.60 | 78,478 | 2.07 | 75.4 | 0.08 | 7.31 | 7.14 | 1.05 | 37 | 82 |
| 97412, 0.3 | 0.887 | 0.887 | 0.190 | 0.0000 | 1.26 | 3.75 | 84,540 | 0.89 | 86.2 | 0.14 | 7.47 | 7.30 | 1.05 | 32 | 8 |
| 97412, now | 0.719 | 0.719 | 0.193 | 0.0000 | 1.58 | 3.69 | 81,056 | 1.06 | 71.4 | 0.19 | 7.42 | 7.24 | 1.05 | 37 | 5 |
| 97413, 0.3 | 0.795 | 0.795 | 0.181 | 0.0000 | 1.21 | 3.94 | 83,573 | 0.90 | 86.7 | 0.11 | 7.49 | 7.32 | 1.05 | 32 | 2 |
| 97413, now | 0.704 | 0.704 | 0.176 | 0.0000 | 1.53 | 3.82 | 81,357 | 0.90 | 71.3 | 0.12 | 7.49 | 7.30 | 1.05 | 35 | 3 |

**big-guest-100g, post-copy.** The CPU, less reserving, fell to 0.76. The blackout is longer, and there are more faults.

| | lost time, s | stall, s | lost work, s | blackout, ms | page faults | their p99, ms | the job, s | over the bound | CPU | less reserving | bytes over data | memory, MiB | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97411, 0.3 | 5.59 | 5.59 | 0.0008 | 0.46 | 43,964 | 3.36 | 14.8 | 5.39 | 4.73 | 4.10 | 1.05 | 36 | 9 |
| 97411, now | 3.10 | 3.10 | 0.0000 | 0.75 | 75,040 | 1.15 | 7.5 | 2.72 | 3.11 | 2.84 | 1.05 | 52 | 0 |
| 97412, 0.3 | 4.84 | 4.84 | 0.0000 | 0.50 | 48,261 | 2.06 | 9.8 | 3.56 | 3.80 | 3.65 | 1.05 | 36 | 0 |
| 97412, now | 3.16 | 3.16 | 0.0001 | 0.63 | 84,334 | 1.09 | 7.6 | 2.78 | 3.10 | 2.83 | 1.05 | 52 | 0 |
| 97413, 0.3 | 4.82 | 4.82 | 0.0000 | 0.45 | 47,142 | 2.03 | 10.0 | 3.65 | 3.86 | 3.71 | 1.05 | 36 | 0 |
| 97413, now | 3.21 | 3.21 | 0.0001 | 3.61 | 83,350 | 1.07 | 7.8 | 2.85 | 3.16 | 2.88 | 1.05 | 52 | 0 |

**outrunner, hybrid.** Every move ended in post-copy. It is no shorter, it costs 29% more CPU and 12% more bytes, and its faults' p99 is longer.

| | lost time, s | stall, s | lost work, s | blackout, ms | page faults | their p99, ms | the job, s | over the bound | CPU | less reserving | bytes over data | memory, MiB | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97411, 0.3 | 3.94 | 2.65 | 1.30 | 35.0 | 40,422 | 3.25 | 22.7 | 2.75 | 4.48 | 4.29 | 1.58 | 32 | 0 |
| 97411, now | 1.97 | 1.82 | 0.149 | 8.84 | 34,309 | 4.01 | 28.1 | 3.41 | 6.29 | 6.00 | 1.83 | 131 | 16 |
| 97412, 0.3 | 4.00 | 2.72 | 1.29 | 33.5 | 38,977 | 3.18 | 23.2 | 2.81 | 4.48 | 4.31 | 1.58 | 31 | 0 |
| 97412, now | 1.67 | 1.54 | 0.125 | 4.10 | 32,213 | 3.98 | 23.9 | 2.90 | 5.71 | 5.45 | 1.77 | 131 | 0 |
| 97413, 0.3 | 4.34 | 3.02 | 1.32 | 37.4 | 42,289 | 3.52 | 23.8 | 2.89 | 4.69 | 4.49 | 1.60 | 32 | 0 |
| 97413, now | 1.56 | 1.43 | 0.130 | 4.05 | 31,753 | 3.95 | 23.5 | 2.85 | 5.87 | 5.55 | 1.76 | 132 | 0 |

**big-guest-100g, hybrid.** The CPU, less reserving, fell to 0.93.

| | lost time, s | stall, s | lost work, s | blackout, ms | page faults | their p99, ms | the job, s | over the bound | CPU | less reserving | bytes over data | memory, MiB | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97411, 0.3 | 0.943 | 0.160 | 0.783 | 20.9 | 3,667 | 1.89 | 11.3 | 4.10 | 3.83 | 3.66 | 1.17 | 40 | 0 |
| 97411, now | 0.101 | 0.0189 | 0.082 | 18.9 | 0 |  | 9.3 | 3.39 | 3.55 | 3.26 | 1.14 | 172 | 0 |
| 97412, 0.3 | 0.886 | 0.115 | 0.771 | 19.6 | 1,548 | 2.25 | 11.1 | 4.05 | 3.80 | 3.63 | 1.16 | 41 | 0 |
| 97412, now | 0.105 | 0.0210 | 0.084 | 21.0 | 0 |  | 9.9 | 3.59 | 3.69 | 3.41 | 1.14 | 172 | 0 |
| 97413, 0.3 | 0.904 | 0.120 | 0.784 | 20.3 | 2,849 | 1.94 | 11.3 | 4.12 | 3.84 | 3.66 | 1.16 | 40 | 0 |
| 97413, now | 0.108 | 0.0208 | 0.087 | 20.8 | 0 |  | 9.3 | 3.37 | 3.87 | 3.58 | 1.15 | 172 | 0 |

## Every run of the two trials
One build had both changes. The threads should matter only on 100 Gbit/s, and the order of hosts only in a roll. At most 3.2 s were stolen in a turn, every move was whole, and no guest waited for a page.
Both commits still had [the NH digest](page-path.md#the-digest), and ran on another machine than series A, whose figures are worse. We can't say how much of that is the digest.

**Eight bulk threads or sixteen, in big-guest-100g.** The first run met cold memory, on which reserving cost ten times as much. On the other seeds, eight threads made the job longer, but cost less CPU.
The guest lost less on every seed, so [we chose eight](page-path.md#sixteen-lanes).

| | lost time, s | stall, s | lost work, s | blackout, ms | the job, s | over the bound | CPU | less reserving | bytes over data | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 95101, sixteen | 0.100 | 0.0223 | 0.078 | 22.3 | 15.5 | 5.64 | 7.50 | 5.24 | 1.16 | 178 |
| 95101, eight | 0.094 | 0.0176 | 0.076 | 17.6 | 7.9 | 2.89 | 3.22 | 2.97 | 1.13 | 172 |
| 95102, sixteen | 0.096 | 0.0197 | 0.077 | 19.7 | 6.8 | 2.48 | 3.81 | 3.58 | 1.12 | 178 |
| 95102, eight | 0.088 | 0.0150 | 0.073 | 15.0 | 7.4 | 2.71 | 3.02 | 2.80 | 1.13 | 172 |
| 95103, sixteen | 0.102 | 0.0195 | 0.083 | 19.5 | 6.6 | 2.41 | 3.83 | 3.59 | 1.12 | 178 |
| 95103, eight | 0.094 | 0.0153 | 0.078 | 15.3 | 7.9 | 2.88 | 3.30 | 3.04 | 1.13 | 172 |

**Heavy racks first, in main-job.** [That trial](weekend.md#where-the-main-job-idles) shortened the job by 2.3 to 2.7 s on each seed, or 3%, where its first runs had suggested a tenth.
The ranges overlap, it always ran second, and guests lost more on two seeds of three. It stays a patch.

| | lost time, s | stall, s | lost work, s | blackout, ms | the longest, ms | the job, s | slowest resume, s | CPU | less reserving | bytes over data | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 95101, without | 0.0045 | 0.0035 | 0.0010 | 3.08 | 15.3 | 74.5 | 0.08 | 4.27 | 4.11 | 1.08 | 47 |
| 95101, with | 0.0047 | 0.0035 | 0.0012 | 3.06 | 11.6 | 72.1 | 0.08 | 4.23 | 4.06 | 1.07 | 48 |
| 95102, without | 0.0045 | 0.0036 | 0.0010 | 3.09 | 10.7 | 78.5 | 3.56 | 4.32 | 4.15 | 1.08 | 46 |
| 95102, with | 0.0055 | 0.0039 | 0.0016 | 3.43 | 11.8 | 76.2 | 4.11 | 4.24 | 4.06 | 1.08 | 45 |
| 95103, without | 0.0047 | 0.0037 | 0.0010 | 3.19 | 12.8 | 75.8 | 1.52 | 4.47 | 4.30 | 1.10 | 50 |
| 95103, with | 0.0045 | 0.0035 | 0.0009 | 3.08 | 9.65 | 73.1 | 0.18 | 4.35 | 4.17 | 1.09 | 50 |

## The final measurement
These are the runs behind [performance.md](../docs/performance.md), which has their commands. The main job ran at `489452c` on one fresh machine, and all other cases at `9978738` on another.
Neither the page path nor the transport changed between those commits. Each machine had 32 AMD EPYC cores without AVX-512.
Version 0.3 is `3884011`, and the first version is `9ddc473`. The systems took turns, in reverse order in the second round. Whole handovers were on, and forwarding was off.

No run is left out, and all 83 held. Time allowed only one run of the Linux VM in hybrid mode and one under pre-copy, and none of 0.3 at 512 GiB. [Larger fetches](cost-of-a-fetch.md) were not measured.
Most memory was touched once before the first run. The host stole 17, 10 and 28 s in the main job's rounds, and 62, 1 and 17 s in those of big-guest, the outrunner and 512 GiB; each first figure includes that touching. In any other round it stole at most 9 s.

### The final verdicts
A ratio is of the medians. Two targets of post-copy that series B had met are now missed, so three seeds can't settle them.

| target | 0.3: median (range) | 0.4 | verdict |
| --- | --- | --- | --- |
| main-job, hybrid: a quarter of the lost time | 0.0287 s (0.0203 to 0.0309) | 0.0052 (0.0051 to 0.0053) | met: 0.18, but 0.26 on one seed |
| big-guest: a tenth of the lost time | 1.01 s (0.86 to 1.74) | 0.135 (0.104 to 0.185) | **missed**: a gain, to 0.13 |
| big-guest-100g: a tenth of the lost time | 0.92 s (0.86 to 0.93) | 0.119 (0.118 to 0.120) | **missed**: a gain, to 0.13 |
| big-guest: a blackout of 20 ms | 22 ms (16 to 32) | 30 (27 to 42) | **missed**, and worse on every seed |
| big-guest-100g: a blackout of 20 ms | 22 ms (19 to 23) | 26 (23 to 26) | **missed**, and worse on every seed |
| both: no page fetched after it | 1,339 to 4,727 faults | none | met |
| outrunner: half the lost time | 5.2 s (4.2 to 5.6) | 1.64 (1.56 to 2.00) | met: 0.32 |
| outrunner: under twice its data sent | 1.58 (1.58 to 1.61) | 1.78 (1.77 to 1.80) | met, but worse |
| 512 GiB: a blackout of 50 ms | not run | 42 ms (41 to 44) | met |
| main-job, post-copy: no more stall | 0.83 s (0.75 to 0.98) | 0.90 (0.76 to 1.34) | **missed**: the mean is 1.00 against 0.85, though it is lower on two seeds. Outside outages it is 0.18 against 0.19 |
| an idle 16 GiB: 0.85 of iperf3's 85.9 Gbit/s | 29.9 (29.9 to 32.1) | 30.3 (29.6 to 32.4) | **missed**: 0.35, and no gain |
| the same: the CPU of QEMU without TLS, 1.47 s a GiB | 3.12 (2.95 to 3.21) | 2.83 (2.77 to 2.86) | **missed**: 1.9 times QEMU's |
| big-guest-100g, hybrid: 0.4 of the job's time | 11.3 s (10.9 to 11.5) | 9.4 (9.3 to 9.7) | **missed**: a gain, to 0.83 |
| big-guest-100g, post-copy: 0.4 of the stall | 4.88 s (4.81 to 5.24) | 2.89 (2.81 to 3.38) | **missed**: a gain, to 0.59 |
| the same: a fault's p99 under 1 ms | 2.01 ms (1.97 to 2.27) | 0.97 (0.85 to 1.06) | met by the median, and **missed** in one run |
| big-guest: 1.3 times the link's bound | 1.45 (1.41 to 1.58) | 1.39 (1.38 to 1.43) | **missed** |
| main-job, hybrid: half the CPU, less reserving | 3.94 (3.79 to 3.95) | 4.66 (4.52 to 4.71) | **missed**, and worse: 1.18 |
| an agent keeps under 64 MiB for a move, apart from what grows with the guest | 41 MiB in all, at 32 GiB | 172 in all; 52 in post-copy | met by subtraction: digests take 132 MiB |
| the roll, hybrid: 0.85 of the time, with no more stall | 85.5 s (85.0 to 90.3) | 76.2 (70.9 to 79.2) | **missed**: a gain, to 0.89. The stall is lower |
| the roll, post-copy: 0.85 of the time | 81.7 s (80.6 to 86.0) | 75.4 (72.9 to 75.9) | **missed**: a gain, to 0.92. The first version took 74.2 (64.3 to 76.5) |

These runs say nothing of forwarding, a tenant's share, a neighbour's stall, stolen cores or `in-flight-2000`, so [their verdicts above](#the-targets) stand.
[scale.md](../docs/scale.md) has the rate between real machines, and the weekend.

Two figures are worse than [those that 0.3 published](measurements-of-0.3.md#the-tables-that-03-published), from another machine. One guest's wait for a page in post-copy has a p99 of 1.0 ms, where it had 0.73.
A Redis client waits 254 ms, where it waited 221, though its wait under `virsh migrate` rose too. Version 0.3 did not take turns in those cases, so we can't tell the code from the machine.

### Every final run
**main-job.**

|  | seed | lost time, s | stall, s | its p99 | stall outside outages, s | lost work, s | blackout, ms | waits for a page | job, s | slowest resume, s | CPU, s/GiB | CPU less reserving, s/GiB | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 98101 | 0.00532 | 0.00372 | 0.0109 | 0.00372 | 0.0016 | 2.73 | 0 | 79.2 | 0.0988 | 4.82 | 4.66 | 50.3 |
| Ferry, hybrid | 98102 | 0.00522 | 0.00403 | 0.0148 | 0.00398 | 0.0012 | 2.86 | 0 | 70.9 | 0.0836 | 4.88 | 4.71 | 46.6 |
| Ferry, hybrid | 98103 | 0.00513 | 0.00398 | 0.0133 | 0.00376 | 0.00115 | 2.85 | 0 | 76.2 | 1.27 | 4.71 | 4.52 | 49.2 |
| Ferry, post-copy | 98101 | 0.757 | 0.757 | 12.6 | 0.164 | 0 | 1.39 | 73,980 | 75.9 | 0.932 | 7.5 | 7.33 | 33 |
| Ferry, post-copy | 98102 | 1.34 | 1.34 | 26.1 | 0.185 | 0 | 1.19 | 82,370 | 75.4 | 0.0921 | 7.39 | 7.22 | 33.9 |
| Ferry, post-copy | 98103 | 0.897 | 0.897 | 20.3 | 0.188 | 0 | 1.21 | 77,790 | 72.9 | 0.0741 | 7.43 | 7.25 | 34.5 |
| version 0.3, hybrid | 98101 | 0.0287 | 0.00476 | 0.0164 | 0.00476 | 0.024 | 1.66 | 1,611 | 85 | 0.119 | 4.1 | 3.95 | 38 |
| version 0.3, hybrid | 98102 | 0.0203 | 0.00491 | 0.0195 | 0.00491 | 0.0154 | 1.81 | 1,574 | 85.5 | 0.135 | 3.94 | 3.79 | 35.6 |
| version 0.3, hybrid | 98103 | 0.0309 | 0.00507 | 0.0163 | 0.00507 | 0.0258 | 1.81 | 1,545 | 90.3 | 2.37 | 4.1 | 3.94 | 37.3 |
| version 0.3, post-copy | 98101 | 0.832 | 0.832 | 19.8 | 0.186 | 1e-05 | 0.826 | 83,810 | 81.7 | 0.0722 | 7.43 | 7.26 | 31.3 |
| version 0.3, post-copy | 98102 | 0.752 | 0.752 | 19.8 | 0.178 | 0 | 0.868 | 82,860 | 80.6 | 0.0492 | 7.37 | 7.21 | 31.3 |
| version 0.3, post-copy | 98103 | 0.978 | 0.978 | 19.9 | 0.199 | 1e-05 | 0.878 | 83,290 | 86 | 0.059 | 7.55 | 7.39 | 31.6 |
| the first version, post-copy | 98101 |  | 1.39 | 26.3 | 0.66 |  | 0.716 |  | 64.3 | 1.3 | 4.83 |  | 21.8 |
| the first version, post-copy | 98102 |  | 1.41 | 27.6 | 0.651 |  | 0.785 |  | 76.5 | 1.46 | 4.83 |  | 19.7 |
| the first version, post-copy | 98103 |  | 1.65 | 28.8 | 0.647 |  | 0.747 |  | 74.2 | 1.49 | 4.82 |  | 20.6 |

**big-guest.**

|  | seed | lost time, s | stall, s | lost work, s | blackout, ms | waits for a page | fault p99, µs | job, s | time over the link's bound | CPU less reserving, s/GiB | sent, over the data | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 98115 | 0.185 | 0.0416 | 0.143 | 41.6 | 0 |  | 15.7 | 1.43 | 4.82 | 1.19 | 172 |
| Ferry, hybrid | 98116 | 0.104 | 0.0269 | 0.0771 | 26.9 | 0 |  | 15.3 | 1.39 | 3.67 | 1.17 | 170 |
| Ferry, hybrid | 98117 | 0.135 | 0.0304 | 0.104 | 30.4 | 0 |  | 15.2 | 1.38 | 4.66 | 1.18 | 172 |
| version 0.3, hybrid | 98115 | 1.74 | 0.219 | 1.52 | 31.9 | 4,727 | 2,541 | 17.4 | 1.58 | 4.14 | 1.2 | 40.9 |
| version 0.3, hybrid | 98116 | 0.86 | 0.0968 | 0.763 | 15.9 | 2,000 | 2,038 | 15.5 | 1.41 | 3.38 | 1.2 | 40 |
| version 0.3, hybrid | 98117 | 1.01 | 0.122 | 0.887 | 22 | 1,544 | 2,917 | 16 | 1.45 | 3.79 | 1.19 | 40.9 |

**big-guest-100g.**

|  | seed | lost time, s | stall, s | lost work, s | blackout, ms | waits for a page | fault p99, µs | job, s | time over the link's bound | CPU less reserving, s/GiB | sent, over the data | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 98115 | 0.118 | 0.0232 | 0.0946 | 23.2 | 0 |  | 9.66 | 3.52 | 3.74 | 1.15 | 172 |
| Ferry, hybrid | 98116 | 0.12 | 0.026 | 0.0943 | 26 | 0 |  | 9.27 | 3.37 | 3.6 | 1.15 | 172 |
| Ferry, hybrid | 98117 | 0.119 | 0.0262 | 0.0928 | 26.2 | 0 |  | 9.38 | 3.41 | 3.65 | 1.15 | 172 |
| Ferry, post-copy | 98115 | 2.89 | 2.89 | 0 | 0.713 | 74,750 | 848 | 7.19 | 2.62 | 2.78 | 1.05 | 51.8 |
| Ferry, post-copy | 98116 | 3.38 | 3.38 | 0 | 0.499 | 91,980 | 1,056 | 7.91 | 2.88 | 2.84 | 1.05 | 52 |
| Ferry, post-copy | 98117 | 2.81 | 2.81 | 0 | 0.47 | 72,780 | 966 | 6.93 | 2.52 | 2.65 | 1.05 | 51.9 |
| version 0.3, hybrid | 98115 | 0.934 | 0.12 | 0.815 | 21.6 | 1,578 | 3,393 | 11.3 | 4.12 | 3.71 | 1.16 | 40 |
| version 0.3, hybrid | 98116 | 0.924 | 0.126 | 0.798 | 22.7 | 1,792 | 2,629 | 11.5 | 4.17 | 3.7 | 1.16 | 40.9 |
| version 0.3, hybrid | 98117 | 0.856 | 0.0996 | 0.756 | 18.9 | 1,339 | 2,711 | 10.8 | 3.95 | 3.63 | 1.16 | 40.7 |
| version 0.3, post-copy | 98115 | 4.81 | 4.81 | 0 | 1.01 | 49,630 | 2,006 | 9.84 | 3.58 | 3.67 | 1.05 | 36 |
| version 0.3, post-copy | 98116 | 5.24 | 5.24 | 0.00032 | 0.523 | 52,210 | 2,266 | 10.5 | 3.83 | 3.87 | 1.05 | 36.1 |
| version 0.3, post-copy | 98117 | 4.88 | 4.88 | 0 | 0.348 | 50,620 | 1,969 | 9.87 | 3.59 | 3.73 | 1.05 | 36.1 |

**outrunner.**

|  | seed | lost time, s | stall, s | lost work, s | blackout, ms | waits for a page | fault p99, µs | job, s | time over the link's bound | CPU less reserving, s/GiB | sent, over the data | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 98115 | 1.56 | 1.43 | 0.134 | 5.57 | 28,710 | 3,953 | 25.4 | 3.08 | 6.02 | 1.78 | 132 |
| Ferry, hybrid | 98116 | 1.64 | 1.49 | 0.149 | 4.72 | 28,010 | 4,009 | 23.1 | 2.8 | 5.81 | 1.77 | 132 |
| Ferry, hybrid | 98117 | 2 | 1.86 | 0.136 | 8.26 | 35,230 | 4,024 | 26.3 | 3.18 | 5.8 | 1.8 | 131 |
| version 0.3, hybrid | 98115 | 5.2 | 3.45 | 1.74 | 49.2 | 42,290 | 3,834 | 26.7 | 3.24 | 5.06 | 1.61 | 31.5 |
| version 0.3, hybrid | 98116 | 4.22 | 2.92 | 1.3 | 36.6 | 41,920 | 3,608 | 23.2 | 2.82 | 4.41 | 1.58 | 31.5 |
| version 0.3, hybrid | 98117 | 5.6 | 4.26 | 1.34 | 41.1 | 37,120 | 6,136 | 24.7 | 2.99 | 4.44 | 1.58 | 31.6 |

**sparse-512gib.**

|  | seed | lost time, s | stall, s | lost work, s | blackout, ms | waits for a page | job, s | time over the link's bound | CPU less reserving, s/GiB | sent, over the data | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 98115 | 0.045 | 0.0413 | 0.00367 | 41.3 | 0 | 6.78 | 19.3 | 16.8 | 1.08 | 119 |
| Ferry, hybrid | 98116 | 0.0467 | 0.0421 | 0.00458 | 42.1 | 0 | 7.95 | 22.6 | 19.9 | 1.08 | 119 |
| Ferry, hybrid | 98117 | 0.0812 | 0.0438 | 0.0375 | 43.8 | 0 | 7.36 | 20.9 | 14.9 | 1.07 | 117 |

**idle-16gib-100g.**

|  | seed | rate, Gbit/s | CPU less reserving, s/GiB | job, s | blackout, ms |
| --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 98115 | 30.3 | 2.77 | 4.54 | 4.92 |
| Ferry, hybrid | 98116 | 29.6 | 2.86 | 4.64 | 8.16 |
| Ferry, hybrid | 98117 | 32.4 | 2.83 | 4.24 | 11.7 |
| version 0.3, hybrid | 98115 | 29.9 | 3.21 | 4.59 | 9.41 |
| version 0.3, hybrid | 98116 | 32.1 | 2.95 | 4.28 | 10 |
| version 0.3, hybrid | 98117 | 29.9 | 3.12 | 4.6 | 10.9 |
| QEMU 10, TLS, a paused guest | 98115 | 15.3 | 10.7 | 8.96 |  |
| QEMU 10, TLS, a paused guest | 98116 | 16.7 | 10.2 | 8.22 |  |
| QEMU 10, TLS, a paused guest | 98117 | 16.8 | 10 | 8.16 |  |
| QEMU 10, no TLS, a paused guest | 98115 | 58 | 1.47 | 2.37 |  |
| QEMU 10, no TLS, a paused guest | 98116 | 57.3 | 1.49 | 2.4 |  |
| QEMU 10, no TLS, a paused guest | 98117 | 60.8 | 1.42 | 2.26 |  |
| iperf3, 8 streams | 98115 | 85.9 | 1.1 |  |  |
| iperf3, 8 streams | 98116 | 83.4 | 1.17 |  |  |
| iperf3, 8 streams | 98117 | 89.7 | 1.06 |  |  |

**one-guest-10g.**

|  | seed | stall, s | split, s | fault p99, µs | blackout, ms | CPU, s/GiB |
| --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 98103 | 0.572 | 0.623 | 422 | 1.85 | 4.98 |
| Ferry, hybrid | 98104 | 0.598 | 0.655 | 630 | 1.74 | 5.48 |
| Ferry, hybrid | 98105 | 0.589 | 0.646 | 472 | 1.58 | 5.46 |
| Ferry, post-copy | 98103 | 0.918 | 1.02 | 963 | 0.627 | 4.76 |
| Ferry, post-copy | 98104 | 0.906 | 0.997 | 1,013 | 0.783 | 4.81 |
| Ferry, post-copy | 98105 | 0.878 | 0.963 | 1,160 | 0.512 | 5.14 |
| QEMU, TLS | 98103 | 3.11 | 3.48 | 14,150 | 1 | 5.48 |
| QEMU, TLS | 98104 | 3.03 | 3.61 | 7,506 | 2 | 6.3 |
| QEMU, TLS | 98105 | 3.28 | 3.71 | 6,753 | 2 | 6.4 |
| QEMU, no TLS | 98103 | 1.11 | 1.2 | 5,469 | 1 | 1.7 |
| QEMU, no TLS | 98104 | 1.2 | 1.34 | 5,896 | 2 | 1.98 |
| QEMU, no TLS | 98105 | 1.09 | 1.28 | 8,363 | 2 | 1.88 |

**linux-one-guest.**

|  | seed | client's wait, ms | blackout, ms | job, s |
| --- | --- | --- | --- | --- |
| Ferry, post-copy | 98116 | 246 | 31.9 | 2.24 |
| Ferry, post-copy | 98117 | 276 | 34.1 | 2.47 |
| Ferry, post-copy | 98118 | 254 | 39 | 2.28 |
| Ferry, hybrid | 98116 | 163 | 25.8 | 2.43 |
| virsh migrate, post-copy | 98116 | 1,305 | 928 | 2.31 |
| virsh migrate, post-copy | 98117 | 937 | 115 | 2.3 |
| virsh migrate, post-copy | 98118 | 787 | 284 | 2.24 |
| virsh migrate, pre-copy | 98116 | 345 | 24.2 | 2.61 |

**long-cut.**

|  | seed | slowest resume, s | stall, s | CPU, s/GiB |
| --- | --- | --- | --- | --- |
| Ferry, post-copy | 98105 | 0.0782 | 69 | 25.7 |
| Ferry, post-copy | 98106 | 0.0652 | 69 | 26.5 |
| Ferry, post-copy | 98107 | 0.0759 | 68.9 | 26.2 |
| QEMU, no TLS | 98105 | 47.6 | 116 | 2.68 |
| QEMU, no TLS | 98106 | 46.3 | 115 | 2.8 |
| QEMU, no TLS | 98107 | 47.6 | 116 | 2.65 |
