# Telling a queue from noise

*2027-01-04*

**The problem.** The [second pacer](pacing.md) (last at `3d6c364`) had one signal, TCP's average round trip.
A busy host, a jittery path and a stall long past all raise it, and each had earned a special case. On
[real links](many-machines.md) it still gave one flow a fraction of what its neighbour got.

Figures are medians of two or three runs on VMs of 8 cores, some with noisy neighbours, with the second
pacer run in turn beside each. Most of the steps were trials with their constants in the environment.

## 1. The quickest packet alone
The kernel can stamp a write when it leaves and when it is acknowledged. The quickest such trip in a
round is deaf to late threads, and has no memory. We expected it to be simply better. `2dd0f07` keeps that choice of signal.

| one busy guest, 512 MiB on 4 Gbit/s | split, s | stall, s | fault p50, µs |
| --- | --- | --- | --- |
| the average (second pacer) | 1.16 | 0.165 | 81 |
| the quickest, tolerating 80 µs | 1.14 | 0.196 | 125 |
| the quickest, tolerating 60 µs | 1.18 | 0.161 | 85 |

It lost. Bulk leaves in bursts, and the quickest packet is the one that finds the queue empty; a fault
arrives at any moment, and feels the mean. Tolerating less only made noise look like a queue: with 40 µs,
the main job ran at half speed.

## 2. Both (chosen)
The average may trim the rate, but only to 5% under the most that the link has delivered. Only a queue
that delays the quickest packet by 0.4 ms more is believed. So noise can cost 5%, not everything.

| | second pacer: split, stall | `83ccff4`: split, stall |
| --- | --- | --- |
| one busy guest on 4 Gbit/s | 1.15, 0.148 | 1.14, 0.147 |
| two flows that just fill an uplink | 1.93, 0.086 | 1.89, **0.059** |
| three flows on one uplink | 2.31, 0.151 | 2.30, **0.103** |
| eight flows on 500 Mbit/s | 3.16, 0.743 | 3.31, 0.749 |
| one guest on 10 Gbit/s | 0.932, 0.858 | 0.940, 0.844 |
| one guest, no cap | **0.366**, 0.349 | 0.417, 0.387 |

The new columns include two [changes to the fault's own path](avoiding-faults.md#where-a-faults-time-goes). With
2% of headroom and a trim of 8%, the single guest stalled for 0.133 s, but `drain-rack` took 1.21 times its
bound, over the guard of 1.2. We gave that gain back. With no cap, the gentler start costs about 40 ms.

On real links, at `bca51cd`, each source of 32 machines emptied at a median 76% of what 16 plain TCP streams
carried ([figures](many-machines-figures.md#throughput-against-machines)).

## What went wrong on the way
- *Growing by a percentage is never fair.* Four flows on one real path sat at 230, 180, 30 and 7 MB/s. Every
  flow now also gains the same amount each second, and a slow one tolerates more queue.
- *Stamps vanished.* On a slow lane, each write joined the last one's unsent packet and took its stamp, so no
  round ever ended. `MSG_EOR` keeps them apart.
- *A lane that had been idle* reported old bytes and old trips, and a 2 ms queue read as none.
- *A hiccup at the start* set the link's supposed rate at a tenth, and noise kept it there. Raising that
  belief whenever hints persisted cured it, but cost three sharing flows all their gain (0.101 s became 0.173).
  Instead the belief expires, after 0.5 s at first and 2 s in the end. In the unit test's model, heavy noise and
  a 3 ms hiccup every 60 ms still leave only about two thirds of the link in use.
- *Other traffic.* Behind a queue that plain TCP keeps full, yielding never ends. So a queue that outlasts
  our yielding counts as part of the path, and is retested every 2 s. At first "outlasts" meant eight rounds, and
  a crowd of migrations took one another for strangers: 400 flows stalled 1.37 s against 0.73. Now it means a second, and a fall
  to a sixteenth. This has been seen only in the model, not beside real TCP.
- *The stamps cost two wake-ups a write.* For 2,000 slow flows that filled all 32 cores, and `in-flight-2000`
  stalled for 11.4 s outside faults, with five false pauses in one run of two. Lanes under 4 MB/s now use the average alone,
  except just after a stall: 2.2 s (one run each; `bca51cd`).

- *Those two cures for crowds starved slow flows on long paths.* A slow flow judged by the average, and tolerated
  less than its fast neighbours, who judged by the quickest. With every machine capped at 600 Mbit/s, three flows
  ran at 170 Mbit/s and the fourth at 1, and the job timed out at 400 s. In `paused-300`, one source took 636 s (that run's
  records were deleted by mistake before it was judged). On a path of over 0.5 ms, slow lanes are now timed, and may
  tolerate up to 8 ms more (`7466232`): 258 s and 175 s. `in-flight-2000` went from 2.2 to 3.3 s of calm stall (the second
  pacer had 3.1), as some of its flows take the crowd's queue for a long path. Uncapped runs were slower too, but the machines vary as much.

**Left.** Several lanes of one migration share one rate, though each may take its own path. A migration under
550 MB/s uses one lane, so a network that caps each connection caps it.
