# Measurements of 0.5
*2027-01-10*

Far paths and deep queues on 1 Gbit/s are three to six times as quick as under 0.4. The main job is nearly unchanged, and no goal for a fast link's rate or CPU is met.
One scene is worse: a deep queue on 4 Gbit/s, beside tenants.

## Method
`88c6afd7` ran in turn with `3ba5b251`, each in its own lab, on a VM with 32 AMD EPYC cores, without AVX-512, that did nothing else. Its memory was touched first.
[measure_0_5.py](experiments/measure_0_5.py) ran rounds 105001 to 105003, and reversed the order in the second. Rounds 105004 to 105006 repeated two scenes on a second such VM, with `3ba5b251` first.
There was no time for the last round of `88c6afd7`. No run is left out, and none had a violation or a wrong answer. Each cell lists its runs in order. CPU is both agents' seconds a GiB, less reserving.

Some light runs shared the machine, at a load of under 10: the four scenes on 1 Gbit/s with the sparse disk; and the roll with the first moves and the two cuts of local disks.

## The targets
| target | `3ba5b251` | `88c6afd7` | goal | met |
| --- | --- | --- | --- | --- |
| an idle 16 GiB on 100 Gbit/s: rate over iperf3's | 0.39, 0.38, 0.36 | 0.40, 0.37, 0.35 | 0.65 | no |
| over QEMU 10's with TLS | 2.0, 2.2, 1.8 | 2.0, 2.1, 1.7 | 3 | no |
| its CPU over iperf3's | 2.6, 2.5, 2.6 | 2.5, 2.5, 2.6 | 1.8 | no |
| a busy 16 GiB: rate over iperf3's | 0.25, 0.28, 0.31 | 0.31, 0.32, 0.32 | 0.5 | no |
| the main job's CPU, over `3ba5b251`'s | | 1.02, 1.04, 1.02 | 0.6 | no |
| the main job's time, likewise | | 0.94, 0.94, 0.98 | 0.7 | no |
| its lost time, ms | 5.19, 5.24, 5.47 | 5.62, 5.14, 5.51 | no more | within the noise |
| post-copy's stall outside outages, ms | 178, 184, 186, 212, 185, 188 | 192, 196, 184, 207, 198 | no more | within the noise, but its mean is 3.5% higher |
| a share beside tenants | 0.14 to 12.8 | 0.59 to 4.9 | 0.5 to 2 | only in deep queues |
| a calm guest at 150 ms: its job over the limit of 8.6 s | 7.0, 6.8, 6.9 | 2.04, 2.00, 2.04 | 2 | missed by 2% |

Real machines with stolen cores were not measured again.

## The main job
| | `3ba5b251` | `88c6afd7` |
| --- | --- | --- |
| hybrid: the job, s | 80.2, 81.0, 76.4 | 75.5, 76.2, 74.6 |
| stall, ms | 3.97, 4.07, 4.21 | 4.26, 3.89, 4.26 |
| its p99, ms | 12.2, 13.2, 16.7 | 13.7, 11.0, 15.1 |
| lost work, ms | 1.21, 1.17, 1.26 | 1.36, 1.25, 1.25 |
| blackout, ms | 2.94, 2.94, 3.05 | 3.09, 2.80, 3.04 |
| sent, GiB | 60.5, 60.0, 61.1 | 61.4, 61.4, 61.3 |
| CPU, with reserving | 4.91, 4.81, 5.02 | 5.00, 5.01, 5.12 |
| post-copy: the job, s | 73.8, 73.4, 74.3, 78.9, 77.9, 73.1 | 73.4, 74.1, 73.3, 73.2, 78.7 |
| stall, s | 1.07, 0.83, 0.65, 0.65, 1.35, 0.61 | 0.85, 0.66, 0.84, 0.67, 0.66 |
| its p99, s | 26.3, 12.8, 13.4, 13.0, 26.2, 12.7 | 26.3, 12.6, 25.2, 12.7, 12.7 |
| blackout, ms | 1.25, 1.33, 1.13, 1.56, 1.17, 1.29 | 1.28, 1.31, 1.31, 1.35, 1.21 |
| slowest resume, s | 0.13, 0.08, 0.10, 0.75, 0.09, 0.11 | 0.08, 0.07, 0.10, 0.07, 0.12 |
| CPU, with reserving | 7.39, 7.49, 7.57, 7.77, 7.45, 7.48 | 7.55, 7.63, 7.51, 7.45, 7.66 |

## 16 GiB on 100 Gbit/s
| | Gbit/s | CPU | lost time, ms |
| --- | --- | --- | --- |
| iperf3, 8 streams | 86.4, 83.7, 83.3 | 1.08, 1.17, 1.15 | |
| QEMU 10, TLS, a paused guest | 17.0, 14.6, 16.6 | 10.0, 11.1, 10.3 | |
| idle, `3ba5b251` | 33.3, 31.6, 29.9 | 2.81, 2.95, 2.94 | 5.1, 5.8, 12.8 |
| idle, `88c6afd7` | 34.5, 30.9, 28.8 | 2.72, 2.99, 2.99 | 6.6, 10.6, 6.5 |
| busy, `3ba5b251` | 21.9, 23.6, 25.8 | 4.09, 3.89, 3.82 | 72, 84, 85 |
| busy, `88c6afd7` | 26.5, 27.0, 27.0 | 3.46, 3.70, 3.68 | 71, 93, 80 |

**The roofline that is left.** The link needs 1.4 s for 16 GiB, and iperf3 1.6. The idle job takes 4.0 to 4.8 s, and the busy one 5.1 to 5.2. These runs were not profiled, so the causes are from earlier profiles.
- [The floor of this design](page-path.md#the-roofline-and-what-is-left) on this processor is 2.5 s a GiB: 1.1 for TCP, 0.8 for the cipher, and 0.6 for the image and its digests. We are within a fifth of that, and the goal of about 2.05 lies below it.
  It needs fewer passes over each byte, such as payloads sealed outside TLS's records with their tags as digests. That was not built.
- The rate is bound by eight full threads at the source, and by sweeps that leave the link nearly idle. Sweeps that overlap were not built. [Lifting the pace gained nothing](precopy-by-loss.md#on-100-gbits).
- The main job's time is bound by [the links of its few patched hosts](width-of-a-roll.md). Larger fetches took [under a tenth](what-the-pacer-is-for.md) off its CPU.

## Beside tenants, and far away
The guest is calm and moves in hybrid mode. A deep queue holds 100 ms.

| | share: `3ba5b251` | now | the job, s: `3ba5b251` | now | lost time, ms: `3ba5b251` | now |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s, one flow | 3.7, 4.1, 3.8 | 0.71, 4.1, 4.2 | 4.5, 4.4, 4.4 | 8.4, 4.4, 4.4 | 11, 8, 7 | 2, 4, 6 |
| eight flows | 12.8, 3.1, 3.6 | 2.9, 3.8, 4.9 | 2.9, 6.4, 5.8 | 6.7, 5.5, 4.7 | 12, 23, 16 | 29, 14, 15 |
| four flows, deep | 0.24, 0.14, 0.17 | 0.97, 0.94, 0.92 | 51, 102, 72 | 12.2, 12.7, 12.9 | 870, 1,430, 1,000 | 214, 236, 235 |
| 4 Gbit/s, four flows, deep | 1.4, 0.99, 1.4, 0.73, 0.98, 1.4 | 0.81, 0.93, 0.59, 0.64, 0.65 | 6.8, 8.8, 6.8, 11.3, 8.8, 6.7 | 10.3, 9.2, 13.6, 12.6, 12.4 | 52, 85, 58, 101, 67, 54 | 100, 85, 101, 120, 124 |
| 10 Gbit/s, four flows | 1.2, 2.0, 2.1 | 1.5, 1.1, 2.1 | 7.8, 5.6, 5.4 | 6.9, 8.5, 5.5 | 9, 17, 9 | 18, 14, 13 |
| 25 Gbit/s, two flows | 3.7, 4.0, 4.1 | 2.0, 2.6, 2.6 | 2.5, 2.5, 2.5 | 3.2, 2.9, 2.9 | 4, 4, 3 | 4, 3, 4 |
| 1 Gbit/s at 150 ms, alone | | | 60.5, 58.7, 59.7 | 17.5, 17.2, 17.5 | 842, 823, 836 | 588, 588, 594 |

**The deep queue on 4 Gbit/s is worse.** Its job was longer in all five pairs, by two fifths in the median, and its guest lost half as much again. Its share is still within the goal. We did not look for the cause.
On 25 Gbit/s the job is a sixth longer, as it takes less of the tenants' share.

## Running Linux VMs
These ran under QEMU 10's emulator on 200 Mbit/s, with Ferry's defaults. `3ba5b251` has no such benchmarks.

`bench.first_weekend` ended by itself after 71, 71 and 72 s, with three hosts patched and the unmovable VM's host skipped. Of nine moves 8, 7 and 8 were whole, and the switch's reboot aborted one more attempt in each run.
The clients of five VMs waited at most 0.36, 0.35 and 0.31 s. That of the VM with two vCPUs, which moves by post-copy, waited 1.35, 1.76 and 2.39 s.

| `bench.first_move` | way | client's longest wait, s | the move, s | sent, MiB |
| --- | --- | --- | --- | --- |
| no fault | Ferry, whole | 0.14, 0.17, 0.23 | 11.4, 11.4, 11.1 | 187, 187, 187 |
| | `virsh migrate` | 0.45, 0.47, 0.44 | 9.4, 9.0, 9.0 | 194, 185, 186 |
| a cut of 20 s | Ferry, whole | 0.29, 0.29, 0.28 | 31.0, 31.2, 31.2 | 189, 190, 190 |
| | `virsh migrate` | 0.44, 0.50, 0.52 | 36.3, 36.1, 36.4 | 199, 199, 208 |

Through the cut the client waits 0.58 times as long, and fewer bytes are sent. So both targets are met, though not the aim of half. The destination's death was not run again.

## Local disks
`bench.local_disks` ran under QEMU 7.2 on 1 Gbit/s, with both pools on one ext4 disk. Every confirmed write was read back.

| 768 MiB of data, through a cut of 60 s | Ferry | `virsh migrate --copy-storage-all` | goal |
| --- | --- | --- | --- |
| longest wait for a write, ms | 12.8, 9.5, 12.0 | 292, 380, 277 | 50: met |
| resumes after, s | 0.09, 0.07, 0.08 | 46.8, 46.4, 48.2 | 1: met |
| rate of the first round, Mbit/s | 933, 934, 920 | 946, 946, 945 | 900: met |
| blackout, ms | 49, 45, 47 | 272, 191, 268 | |
| sent, with the memory, MiB | 1,041, 1,038, 1,041 | 1,611, 1,602, 1,603 | |

So the earlier waits of 129 and 433 ms did not recur on quiet cores. The two cuts overlapped, on one disk.

**The miss for a sparse 1 TiB is real.** With 128 MiB of data it moved in 4.0 to 4.4 s. Its blackouts were 55 and 63, 73 and 73, and 65 and 70 ms, against 32, 38 and 34 on shared storage in the same rounds.
It adds 24 to 36 ms, and 33 in the median, where the goal is 25. `virsh migrate` was not run with that disk.
