# Measurements on the way to 0.3

*2027-01-05*

[performance.md](../docs/performance.md) once mixed five commits, so a reader could not tell what any one version did. It now holds one measurement of one commit.
This entry keeps the figures that left it. Their runs are in `docs/reports/bench.csv` as it was at `cd5ff09`. All are means, on 32 cores.

## The first version
The README's row for [the first working version](first-working-version.md) (`9ddc473`) comes from three runs of the main job in the lab of `a438058`, on seeds 101 to 103.
They stalled for 1.33 s (1.26 to 1.41), lost no work, and took 72 to 92 s. They are still in [bench.csv](../docs/reports/bench.csv), as the system `first`. It has not been run since.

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
