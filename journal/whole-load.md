# The whole load, again

*2027-01-08*

## The questions
They were written down before any machine was borrowed.

1. **On 16 machines:** how long does `real-size-16` take today, and what share of plain TCP's rate does each pair reach while its
   hypervisor takes its cores? One machine can only imitate that loss, and the 200 guests need 400 GiB. The time is also the base for "linear".
   The leader's machine loses power, so the three controllers can't share the hosts' machines, and get small ones of their own.
2. **On the same machines, with no cap:** what share of plain TCP's rate does a move reach, beside 0.3?
3. **On 160 machines, only if the rehearsals pass:** does `real-size-160` end within its 720 s, at 0.85 of linear? Its guests need 4 TiB.
4. **Added after the first rehearsal, for 8 machines:** which change to the pacer removes the queue that 25 moves keep on their own link, and what rate does it cost on stolen cores?
5. **Added after the whole load, for 16 machines:** what is the base at its very commit? The rehearsals ran slightly different code. This run counts as the base, whatever it gives.
6. **Added last, for four pairs:** is 0.4 really slower than 0.3 with no cap? For question 2 it always ran first, on memory that had never been touched. This time the memory is touched beforehand, a first round
   is not counted, and the order alternates through six rounds. The result replaces the earlier one, whatever it is.

## The lab
[Last time](many-machines.md#2000-guests-of-1-gib) a script had to save the evidence, and nothing told a slow machine from a slow Ferry. Now every share takes stock by the job's own time limit, or on SIGUSR1.
It records its stolen time, and measures plain TCP to the machines that it sent guests to. That comes after the job, since only then are the pairs known, and since it must not take the job's bandwidth.
The price is that theft comes in spells, so plain TCP may miss one: a pair that gave Ferry 469 Mbit/s gave TCP 594 once its theft had ended.

## The runs
| | programs | the job, s | slowest pair, Mbit/s | mean wait for a page, ms | mean stall, s | core-hours |
| --- | --- | --- | --- | --- | --- | --- |
| [one machine](experiments/shares_in_namespaces.py), at a tenth of the rate and a 64th of the size | `202b616e` | 88 | 35, where TCP had 38 | | | |
| 16 machines, and then [question 2](experiments/many-machines/uncapped.txt) | `202b616e` | 427 | 490 | 17.2 | 77 | 32 |
| 8 machines, for question 4 | a patch | | | | | 8 |
| 16 machines | the pacer of `45402d76`, with two changes for rationed links that were not kept | 394 | 517 | 12.8 | 65 | 20 |
| **160 machines** | `45402d76` | 435 | 469 | 10.6 | 57 | 269 |
| **16 machines, the base** | `45402d76` | 390 | 520 | 13.4 | 66 | 20 |

Every run passed, and there were no others. The base was the quickest of the three on 16 machines, so its 0.90 of linear is the strictest of the three ratios. [scale.md](../docs/scale.md) has the rest.

**The slowest of 80.** In the first rehearsal, a pair that lost 3.9 of its 16 cores and was also cut off took 427 s. So we expected 430 to 480 s of the slowest of 80.

**The machines were kinder, too.** The worst pair lost 1,275 processor seconds, against 2,246 in the first version's longer run. So not all of the gain is Ferry's.
But a pair in the second rehearsal lost 1,562 s and took 382 s, where the first version took 665 s on a pair that lost 1,554.

## A crowd's own queue
The first rehearsal was quick, but its guests stalled for 77 s, where the fourth pacer's had stalled for 30. On the calmest pair, the median wait in each tenth of the wall clock's second
was 5, 5, 6, 9, 13, 17, 18, 12, 8 and 6 ms. That is the pacer's beat, so the queue was Ferry's own.

Machines differ more than designs do. So [the patch](experiments/crowd-on-its-own-link.patch) changes the design every 10 s within one run, and each had four turns on each of four pairs. The first 2 s of a turn are left out.

| | Mbit/s on the wire | mean wait, ms |
| --- | --- | --- |
| as it was: each move may take all that the others leave | 567 | 17.2 |
| **each takes an equal part of that** | 566 | 13.8 |
| no slack while the host's moves fill 0.9 of its link | 477 | 6.8 |
| the same, at 0.85 | 469 | 4.9 |
| the same, at 0.8 | 462 | 5.0 |
| an equal part, and no slack at 0.9 | 501 | 5.3 |

The equal part was kept, and `45402d76` also counts faults against the link. The last row is tempting, with a third of the wait for 12% of the rate. But in the unit tests' model, with 1 to 8 ms of jitter,
it filled only 0.68 of the link. Shrinking the slack by a tenth in each round above 0.95 filled 0.92 there. That was not tried on real machines, and is what we would try next.

**Wrong guesses.**
- *That the planner must spread a source's guests over several destinations.* Each destination has room for exactly 25, and all must be in flight at once, so a slow one gets 25 whatever the plan. The planner still pairs the hosts.
- *That freezing an agent for half of every 20 ms imitates stolen cores.* On one machine those pairs were no slower, probably because the kernel goes on sending.

## With no cap, in turn
**The first comparison misled us.** On eight pairs, `202b616e` had a median of 0.82 of iperf3's rate for one guest and 0.78 for four, and 0.3 had 0.95 and 1.01. But the newer code always ran first, and the median rates differed by only 4 to 5%.

Question 6 was answered on the eight machines of [the control plane's fifth round](control-plane-scale.md#the-fifth-round-machines-of-their-own). [These are all its runs](experiments/many-machines/uncapped-in-turn.txt), of which round 0 is not counted,
and [scale.md](../docs/scale.md#between-two-real-machines-with-no-cap) has the medians. Within a round, the rate of `218cdb11` over that of 0.3 had a geometric mean of 0.96 for one guest, with a 95% interval of 0.83 to 1.10.
For four guests it was 1.01, with 0.91 to 1.12. So neither a loss nor a gain is shown, and both versions miss 0.9 of iperf3's rate.

**Wrong guess:** that cold memory had held 0.4 back. Its share did not rise with warm memory; 0.3's fell.
