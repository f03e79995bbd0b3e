# One small rate controller

*2027-01-05*

**The problem.** The [fourth pacer](congestion.md) had four states and over a hundred numbers, most of them bought by one scenario. Between real machines it still got half of
plain TCP's rate, and in busy-destination a guest stalled for 28 to 40 s. Both have one cause. It tried to tell jitter, bursts and standing queues apart, and it trusted the signs only on
paths under 0.4 ms. [congestion.md](../docs/internals/congestion.md) describes what replaced it.

## The first survey
Medians, at `1594943`. "Real" is three pairs of VMs about 1 ms apart, through tunnels, and gives the rate over that of 16 iperf3 streams / the stall in s. The rest
are lab runs, mostly single ones for the losers ([all of them](experiments/congestion/lab-runs.txt)). A share is beside one CUBIC flow.

| | `1594943` | [three rules](experiments/congestion/simple-pacer.patch) | CUBIC | BBR | rate | window | yield |
| --- | --- | --- | --- | --- | --- | --- | --- |
| real, one busy guest | 0.50 / 2.12 | 0.86 / 1.25 | 1.05 / 1.31 | 1.01 / 1.19 | 0.86 / 1.35 | 0.48 / 1.92 | 0.61 / 1.59 |
| real, four mild guests | 0.63 / 1.11 | 0.92 / 1.39 | 0.98 / 2.03 | 0.91 / 1.94 | 1.01 / 1.53 | 0.80 / 1.07 | 0.99 / 1.73 |
| ten guests leave a rack: stall, s | 0.125 | 0.171 | 0.83 | 0.59 | 0.50 | 0.27 | 0.65 |
| 10 Gbit/s: a fault's p99, ms | 0.49 | 0.47 | 2.9 | 2.4 | 1.2 | 1.6 | 0.58 |
| share beside bursts of 10 ms | 0.53 | 1.04 | 2.4 | 2.6 | 1.2 | 0.42 | 1.3 |
| beside bursts of 5 s | 0.64 | 0.30 | | | | | |
| with a buffer of 0.6 ms | 0.15 | 0.70 | 2.0 | | | | |

`rate` paces just under the best delivered rate, `window` keeps twice the rate times the round trip in flight, and `yield` does so only after a fault. They and plain TCP are
[switches in a patch](experiments/congestion/switches.patch). Plain TCP stalls a lone guest five times as long, and with no ration it broke promise 4 on 12 Mbit/s (12.8 s). So the ration stays.
The three rules had the idea that we kept, a tolerance that grows while yielding is in vain. But they failed eight unit tests.

[Trials for CPU](experiments/congestion/cpu-trials.patch), on 4 Gbit/s: with no polling a move cost 2.24 s a GiB and stalled for 0.197 s. With a ceiling at the link's known speed, and each frame sealed as
one AES-GCM message in place of TLS's records, it cost 1.80 and stalled for 0.165 s. We took the ceiling. The rest saves too little to justify cryptography of our own.

## When should the tolerance grow?
Each draft ran on real processes, two to four times for each figure, on VMs whose neighbours were noisy. `a26f6ca` has most of their choices as switches.

| it grows when the queue is over it, and | share: 10 ms; 5 s | real, one guest | what was wrong |
| --- | --- | --- | --- |
| isn't shrinking; it shrinks near the best rate | 0.97; 0.66 | 0.82 | in the unit tests' model a flow's own queue raised it, to 10 ms. A crowd of 80 stalled for 1.6 s against 0.63 |
| we have yielded a fifth of the best rate | 0.14; 0.14 | | the best rate sinks with the rate. A flow that starts among bursts never sees a better one |
| isn't shrinking; it shrinks only when the queue is nearly empty | 0.97; 0.78 | 0.76 | unequal shares on a jittery path, and a crowd never drained |
| the same, with its numbers searched to pass the unit tests | 0.27; 0.42 | 0.45 | it passed them by being timid |
| the same, in proportion to what was yielded; 4 ms for jitter | 1.5; 0.85 | 0.89 | a crowd's queue fed its own growth, to 13 ms in the model |
| **isn't shrinking, more slowly in a crowd; it shrinks under the target** | 1.13; 0.72 | 0.67 | see below |

## Wrong guesses
- *That the unit tests would guard the shares.* Every one of them let a flow see the link free first. A flow that never has sits at a low rate with the queue at its target, and nothing tells it
  that it starves. Three tests now cover that, a wandering delay and a crowd.
- *That a round can start when the channel does.* A first round that spanned an idle second set the rate to its least.
- *That a window should answer every loss in a queue.* On a link that loses 5%, TCP's average counts the waits behind lost packets, so each loss looked like an overflow, and stall doubled.
- *That a least window, or more lanes, would cure a shallow buffer.* Neither did. Treating it as a lossy link helped most.

**The numbers are not all principled.** We searched a few round values of each against the unit tests' model, on five seeds, and then checked on real processes. Few of the
combinations pass every test, so expect a change of one number to fail one. The allowance for jitter is the sharpest trade: 4 ms filled real paths better than 2 ms does, but
kept a longer queue than the tests allow.

## Where it ended
The pacer and the budget are 539 lines, where they and their helpers were 1,088. The lab's figures are medians of four runs on shared VMs of 8 cores, with two guests in place of four beside bursts.
The real ones are from [two_machines.py](../bench/two_machines.py), on four pairs of VMs of 4 cores where iperf3 carried 1 to 4.4 Gbit/s.

| | `1594943` | now | target |
| --- | --- | --- | --- |
| real machines, one guest: rate over iperf3's | 0.41 (13 runs) | 0.67 (20 runs, 0.23 to 0.90) | 0.85: **missed** |
| four guests | 0.50 (11 runs) | 0.71 (20 runs, 0.47 to 0.98) | 0.85: **missed** |
| busy-destination: share; stall, s | 0.37 to 0.49; 28 to 40 | 1.60; 12.1 | a share of 0.6 to 2 |
| one flow, in bursts of 10 ms; 100 ms; 0.7 s; 5 s | 0.63; 0.58; 1.16; 0.46 | 1.13; 0.97; 0.85; 0.72 | the same |
| four flows, in bursts of 10 ms; 0.7 s | not run; 0.72 | 1.21; 0.83 | the same |
| a buffer of 0.6 ms; 200 Mbit/s | 0.25; 0.64 | 0.88; 0.99 | the same |
| the main job at a quarter of its size, pure post-copy, 8 seeds: stall, s; CPU, s/GiB | 1.10; 6.6 | 1.15 and 1.20 in two series; 6.0 | no worse |
| a calm crowd of 80: stall, s | 0.63 | about 1 | |
| eight moves from each of two hosts, beside bursts: share | 1.24 (0.07 to 2.8) | **0.14** | |

Single runs fell outside the range of shares, at 0.44 beside long bursts, and another series gave 0.56 for the shallow buffer.

**What limits real machines** is the tolerance. Their round trip rises with the load, to 3 to 6 ms at the full rate, and yielding does shrink that queue, so the slack stays low.
A draft with no limit on the queue reached 0.94, and one with a fixed 5 ms 0.81. Using every lane on a long path gave 0.76 and 0.71, but took a share of 2.1 in busy-destination.

**Many moves from one host starve beside other traffic,** because the rule that keeps a calm crowd from competing with itself also slows this one. Lifting that rule once the queue had been long
for 250 ms gave a share of 1.15, but the calm crowd then stalled for 2.2 s and failed its unit test. Lifting it after a loss, or only for a queue over 2 ms, changed nothing.

A second look found no cure. With a share of 0.30 to start from, halving the slowdown, keeping the slack over the beat, shrinking it more slowly or starting it at 0.3 ms gave 0.30 to 0.43.
A third of the slowdown failed the crowd's unit test, and none at all gave 2.2 to 3.2.

**A pre-copy could tolerate more,** since no vCPU waits behind it. [A patch](experiments/congestion/precopy-jitter.patch) allows it 2.5 times the jitter. These are medians, in hybrid mode.

| | now | with the patch |
| --- | --- | --- |
| real machines: rate over iperf3's, for one guest; four (16 runs, on two pairs) | 0.72; 0.60 | 0.84; 0.71 |
| the small main job: lost time on two seeds, s | 0.059; 0.055 | 0.044; 0.040 |
| share beside bursts of 10 ms (5 runs); in busy-destination (4 runs) | 1.4; 1.8 | 1.8; 2.1 |

It is promising, but we did not take it. It takes more from other traffic, and does nothing for pure post-copy. And its own unit test fails: after the handover the queue averages 2.8 ms, where the test allows 2.5.
We have not found out whether the pre-copy's queue outlives it, or the limit is one that no split guest meets on that path.

**A hang just after a resume** cost up to 3 s. That was [not the pacer's doing](hang-after-resume.md).
