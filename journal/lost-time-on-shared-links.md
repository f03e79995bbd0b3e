# Why guests lost more time on many machines

*2027-01-10*

**The problem.** In [the third table](where-the-time-goes.md#lost-time-rose-in-real-bytes), a guest of `real-bytes` lost 36 ms instead of 25, and one lost 13 s. The suspects were shared links and the rule of handover.

**The method.** We read the agents' logs of that one run. It had a transport that was not yet merged. The two changes that it chose were later measured, and [taken out](width-of-a-link.md#what-was-kept) together with the trials whose harm they were to cure.

## Shared links
Each move is counted by what else was copying 50 ms before its commit. The guest that lost 13 s is left out.
Slow machines get more moves at once, so the two columns of stall compare each move with its own source's lone moves, of busy guests for a busy one and of calm guests for a calm one. Moves that have no such match are left out there.

| beside it was | moves | split | matched | their mean stall, ms | alone, ms | a pass of under 200 pages: median, slowest tenth, ms |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 313 | 11 | | | | 17, 50 |
| another source's move to its destination | 146 | 4 | 120 | 15 | 11 | 24, 76 |
| its source's move to another destination | 226 | 14 | 186 | 30 | 27 | 30, 116 |
| **a move between the same two hosts** | 44 | 10 | 37 | **82** | **31** | **109, 576** |

A short pass is a few round trips, and so is a stop. We infer that both wait in the queue which the other move keeps at their common bottleneck. The residue was late in 27 stops.
Such a second move added only 6% to the rate. It was also the likeliest one, since the planner prepares a move behind its source's own, and a trial of width then released it early.

| option | verdict |
| --- | --- |
| Drop the trials of hosts' links | argued: a second destination gave 1.54 times the rate, at little cost in stall |
| **A trial adds only moves to other hosts** | chosen. It should save about 3.6 ms a guest |
| **A source's other pre-copies pause while one guest is handed over** | chosen, on weaker evidence. It should save 1 ms, or up to 3 if the 40 moves with no match were harmed more |
| The leader gives a move its links for its last passes | argued: those take 0.1 to 0.3 s, which is less than its orders need |
| Pause the moves of other sources to that destination | left out: it needs a new message, for about 1 ms |

**These explain about half of the rise of 11 ms.** The rest may be the transport, which fills queues by design, or the machines. So the rule that lost time must not rise is not shown to be met.

**What the pause should cost.** A lone move's last passes and stop took 0.14 s, which is 2% of a median move. A pause lasts a second at most, three times as long lies between two, and none falls in a host's opening.
A paused move counts as hindered, so a guest that outruns its link may get one more pass.

## The guest that lost 13 s
**The rule of handover was not the cause.** We had divided the rest before the fourth pass by its time, and got 117 Mbit/s. But a sweep also copies what is written ahead of it, and a last sweep followed that pass. The destination's counts say:

| | s | pages | Mbit/s |
| --- | --- | --- | --- |
| the second pass | 26.1 | 217,000 | 272 |
| the third | 13.7 | 114,000 | 273 |
| the fourth, and the last sweep | 13.8 | 100,000 | 238 |
| split | 15.4 | about 55,000 | **about 117** |

- **The path was as usual, and the guest outran it.** Its workload writes up to 20,000 pages a second. Its rests fit about 10,000, or 330 Mbit/s, by hand. No number of passes would then leave under 30,000 pages.
  The 94 Mbit/s that the move reported is a mean over a first pass of 204 s, in which each hot page counted once.
- **No wait and no other destination would have helped.** Its source had 64% of its cores stolen, and was as slow 100 s later.
- **Over half of the loss is the pace after the handover.** At the passes' rate the rest takes 7 s. We infer that the pacer gave way to the delays of a starved machine, to keep faults quick, while the guest stood for 83% of the time anyway.

**This is not cured.** The transport should not slow a move below the rate of its passes while its guest mostly stands. An owner who would rather have such a guest stay can set `max_lost_ms`.
