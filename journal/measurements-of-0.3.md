# Measurements on the way to 0.3

*2027-01-05*

[performance.md](../docs/performance.md) once mixed five commits, so a reader could not tell what any one version did. For 0.3 it held one measurement of one commit.
This entry keeps the figures that left it. Their runs are in `docs/reports/bench.csv` as it was at `cd5ff09`. All are means, on 32 cores.

## The first version
In 0.3, the README's row for [the first working version](first-working-version.md) (`9ddc473`) came from three runs of the main job in the lab of `a438058`, on seeds 101 to 103.
They stalled for 1.33 s (1.26 to 1.41), lost no work, and took 72 to 92 s. They are among [the older runs](experiments/bench-before-0.4.csv), as the system `first`.

## The main job at `78bd9ac`
| three seeds | stall, s | its p99 | lost work, s | split, s | job, s | CPU, s/GiB |
| --- | --- | --- | --- | --- | --- | --- |
| hybrid | 0.00525 | 0.0253 | 0.0282 | 0.00801 | 84 | 4.12 |
| post-copy | 0.718 | 21.4 | 0 | 3.02 | 84.6 | 7.54 |
| version 0.2, post-copy | 0.862 | 17.8 | 0 | 3.08 | 78.9 | 7.65 |

The job had become longer than version 0.2's, because a roll is now held while a patched host is silent. That came to 26 or 27 s in each run, 24 of them during the switch's reboot.
The job reached 70% about 19 s later than version 0.2, and won most of that back by its end. So the hold is enough to explain the difference, though we made no run without it.

## Other cases
| case | commit, runs | figures |
| --- | --- | --- |
| main-job-at-splits, hybrid | `78bd9ac`, 1 | stall 0.678 s, lost work 0.027 s |
| main-job-fallback, post-copy | `78bd9ac`, 1 | stall 0.42 s, slowest resume 0.13 s |
| crowded-uplink, hybrid | `78bd9ac`, 1 | stall 0.007 s, lost work 0.027 s, job 75 s |
| busy-destination, post-copy | `78bd9ac`, 1 | stall 9.65 s, 2.14 times a TCP flow's share |
| big-guest, hybrid | `78bd9ac`, 1; `0d501b2`, 1 | 1.10 and 0.90 s lost, in 1.49 and 1.46 times the link's bound. Version 0.2 lost 1.84 s, in 1.39 times |
| one guest on 10 Gbit/s | `0d501b2`, 2 | split for 0.68 s in hybrid mode and 1.06 s in post-copy; QEMU for 3.45 s with TLS and 1.25 s without |
| the same, version 0.2 in hybrid mode | `a438058`, 3 | split for 0.23 s |
| a real VM, on a busy machine | `4270980`, 1 | in [libvirt](libvirt.md#against-virsh-migrate) |
| long-cut | `bca51cd`, 3 | resumed in 0.15 s, and QEMU in 47.5 s |
| one-hang; storm-300 | `a438058`, 1 | resumed in 0.039 s; 0.51 s |

[rate-controller](rate-controller.md#where-it-ended) has the pacer beside other kinds of traffic, and between real machines.

## What the last measurement changed
All 69 runs at `123d257` held. The main job ran in one fresh VM and the other cases in a second. Some figures are worse than those above, and we have traced none of them.

- **Pure post-copy** stalls for 0.93 s in the main job, where it stalled for 0.72. Version 0.2's unchanged programs went from 0.86 to 0.75 on the same seeds, so much of that may be chance.
  But its jobs are 13 s shorter than ours, where they were 6 s shorter, and with a second network 16 s shorter.
- **crowded-uplink** had met its target in one run. On the same seed it now loses 0.061 s, where it lost 0.034. On another, the switch's reboot caught one split guest, whose 25 s make the mean miss the target.
- **Beside bursts of 5 s** moves get 0.38 of a TCP flow's share, and with a shallow buffer 0.57. Earlier runs had fallen to 0.44 and 0.56, though the medians were 0.72 and 0.88.
- **One guest's wait for a page** has a p99 of 0.73 ms, where it had 0.50. QEMU's rose too, from 6.2 to 7.8 ms.

## The targets of 0.3, at `123d257`
| case | target | reached | verdict, and the bottleneck |
| --- | --- | --- | --- |
| main job, hybrid | at most 0.03 s lost | 0.031 | **missed**: tracking writes is 0.025 s of it |
| | at most 3 s of CPU a GiB | 4.1 | **missed**: copies, the cipher and TCP |
| | a job within 5% of post-copy's | 84 s against 88 | met |
| main job, post-copy | stall no worse than 0.2's | 0.93 s against 0.75 | **missed**, on three seeds of the ten intended |
| | the same, while any vCPU waits | 1.15 s against 1.07 | **missed** |
| main-job-fallback | no resume over 0.5 s | 0.17 | met |
| | both stalls no worse than 0.2's | 0.30 and 0.54 s, against 0.28 and 0.51 | **missed** |
| crowded-uplink | at most 0.1 s lost | 0.14 | **missed**: 0.04, 0.06, and 0.32 when the outage caught a split guest |
| big-guest | at most 0.5 s lost | 1.09; 0.2 lost 1.94 | **missed**: [each busy page faults in the first pass](hybrid-by-default.md#lost-work) |
| | time over the link's bound no worse than 0.2's | 1.47 and 1.84, against 1.40 | **missed**: it rose with the new pacer |
| busy-destination | 0.6 to 2 times a TCP flow's share | 1.67 to 1.97 | met |
| six other kinds of traffic, once each | the same | 0.38 to 1.74 | **missed** beside long bursts (0.38), and with a shallow buffer (0.57) |

## The tables that 0.3 published
These stood in performance.md until [0.4 was measured](measurements-of-0.4.md). They are means of [these runs](experiments/bench-before-0.4.csv).
`123d257` is [a draft](drafts-of-0.3.md) from before 0.3's fixes of bugs, and had no whole handovers, digests or forwarding.

**The main job.** Version 0.2 took turns with it. That stalled for 0.62 to 0.86 s in post-copy, and its job took 72 to 77 s.

|  | stall, s | its p99 | lost work, s | split, s | job, s | sent, GiB | CPU, s/GiB | runs held | measured at |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 0.00532 | 0.031 | 0.0252 | 0.00799 | 84.1 | 61.9 | 4.11 | 3/3 | `123d257` |
| Ferry, post-copy | 0.925 | 26.8 | 1.13e-05 | 3.13 | 88.2 | 59 | 7.76 | 3/3 | `123d257` |
| the first version, post-copy | 1.33 | 25.4 | 0 | 2.85 | 81.2 | 59.2 | 4.71 | 3/3 | `a438058` |

**Harder cases, which were not measured again for 0.4.** In main-job-at-splits each outage begins just after a handover, and main-job-fallback adds a slow second network.
In crowded-uplink 96 guests share one uplink. In busy-destination another tenant's bursts fill the destination's link.

|  | stall, s | lost work, s | job, s | runs held | measured at |
| --- | --- | --- | --- | --- | --- |
| main-job-at-splits: Ferry, hybrid | 0.679 | 0.0206 | 81.6 | 3/3 | `123d257` |
| main-job-fallback: Ferry, post-copy | 0.301 | 1e-05 | 86.3 | 2/2 | `123d257` |
| crowded-uplink: Ferry, hybrid | 0.106 | 0.0354 | 72.9 | 3/3 | `123d257` |
| busy-destination: Ferry, post-copy | 11 | 0 | 18.1 | 3/3 | `123d257` |

**One busy guest of 1 GiB on 10 Gbit/s, beside QEMU 7.2.**

|  | split, s | fault p99, µs | blackout, ms | CPU, s/GiB | runs held | measured at |
| --- | --- | --- | --- | --- | --- | --- |
| Ferry, hybrid | 0.656 | 337 | 4.92 | 4.74 | 3/3 | `123d257` |
| Ferry, post-copy | 1.08 | 733 | 0.461 | 5.48 | 3/3 | `123d257` |
| QEMU, TLS | 3.54 | 7,756 | 1.67 | 5.75 | 3/3 | `123d257` |
| QEMU, no TLS | 1.4 | 6,040 | 2 | 1.92 | 3/3 | `123d257` |

**A Linux VM that serves Redis.**

|  | client's wait, ms | blackout, ms | runs held | measured at |
| --- | --- | --- | --- | --- |
| Ferry, post-copy | 221 | 27.3 | 1/1 | `123d257` |
| Ferry, hybrid | 130 | 21.5 | 1/1 | `123d257` |
| virsh migrate, post-copy | 761 | 210 | 1/1 | `123d257` |
| virsh migrate, pre-copy | 337 | 23.3 | 1/1 | `123d257` |

**Recovery.** long-cut drops all packets for 60 s, one-hang hangs a move's streams, and storm-300 reboots a switch under 300 moves. The worst storm took 0.74 s.
Only long-cut was measured again for 0.4.

|  | slowest resume, s | runs held | measured at |
| --- | --- | --- | --- |
| long-cut: QEMU, no TLS | 47.9 | 3/3 | `123d257` |
| long-cut: Ferry, post-copy | 0.0623 | 3/3 | `123d257` |
| one-hang: Ferry, post-copy | 0.0405 | 3/3 | `123d257` |
| storm-300: Ferry, post-copy | 0.517 | 3/3 | `123d257` |
