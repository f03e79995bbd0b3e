# transport-stolen-cores: moves are several times slower on a machine that keeps losing its cores

**Partly fixed.** The pacer no longer adds to the slowdown. What is left may be a limit. The last section is today's, and the rest is as 0.4 left it.

**Found by.** The suite, on a VM whose host was busy.

**How it showed.** In one run of the scenarios at `a0e2bb1`, `drain-rack` and `one-guest-8gib` ran out of time. In CI, at `8d6063c`, `main-job` did so in both modes, and `one-guest-8gib` again.
For minutes on end each move of the main job sent about 22 MB/s on a link of 500, while its agents were mostly idle. The lab saw no promise broken in these runs.

It comes on demand under [stolen_cores_and_timers.py](../experiments/stolen_cores_and_timers.py), which takes a core away with its timers and packets, as a host does. [An earlier script](../experiments/stolen_cores.py) takes it only from threads.

**Cause.** A log of the pacer's rounds showed two things.
- The kernel paces by a timer, and does not make up for the time in which that was late. With half of each core gone, about 0.4 of the pace was sent, whatever the pace. The pacer keeps its rate under 1.5 times what is delivered, so it lowered the rate round after round.
- Round trips grew by about 0.5 ms, and the pacer took that for its own queue in four rounds of ten.

**Fix.** The pacer notes the share of the time in which its pace went unused, with no loss and no round trip to explain that. It judges the link by the rest of the time, and adds 8 ms times that share to the queue that it tolerates.

The first version also took an operator's cap for such a standstill. A fetch now says whether its destination has a cap, and a capped move goes by the old rule.

| one guest of 512 MiB on 4 Gbit/s, MB/s | before | after |
| --- | --- | --- |
| no core taken | 304 | 395 |
| half of each core taken | 24 | 114 to 142 |
| 70% taken | not run | 88 to 104 |

These are one to three runs each, of the fix or its last drafts, on a busy machine, so the first row shows only noise. The whole main job, in post-copy, on 16 cores with 40% of each taken, took 284 s of its 400. A larger window changed nothing, and sending with no pace at all reached 158 MB/s.

The ceiling at the host's link then still wasted what the lanes left unused. [Raising it](../tcp-or-pacer.md) gained little: with half of each core taken, two series gave 0.89 and 0.78 of iperf3's rate, against 0.82 and 0.75 before. A larger window reached 0.90 and plain TCP 0.94, but both cost other hosts' guests. iperf3 itself keeps only 2.1 Gbit/s of 3.7, which is the limit.
A crowd of 25 moves [keeps 0.85 to 1.05](../crowds-on-one-link.md) of that rate. So a host that takes enough can still make a scenario run out of time.

**Test.** `AHostThatKeepsLosingItsCoresSendsAtTheLinksRateWhileItHasThem` gets 33 MB/s without the fix, where it demands 140. `ACapIsNotTakenForAStandstill` fails without the rule for caps, and `ABulkFetchSaysWhetherItsMoveHasACap` if a fetch does not tell of one. The unit tests don't notice if the source fails to pass that on to its pacer. The script is not in the suite, since it would disturb the tests beside it.

The three scenarios in which it has shown are expected to fail, but only if the job ran out of time while the machine's host took at least a tenth of its CPU time (three tenths for the main job), over 2 GiB was sent, and no guest waited longer than its faults explain.
Pages must also have flowed to the end: every host with a move under way sent some in the last 10 s, and no guest had been blocked or stopped for 2 s.
A fault that the job never reached is a part of that symptom. Any other violation fails them, and their limits are unchanged.

**Cost.** On a host that stands still, a fault can wait behind a queue that is up to 6.4 ms longer. `Fetch` has a new field.

**Review.** A tester ran five small scenarios on real processes, before and after the first version. No run lost a guest or paused falsely. One capped move, two moves on 50 Mbit/s and a move beside a TCP flow showed no difference beyond the noise.
But four capped moves that together filled an uplink made their guests wait twice as long for a page, in six runs of six. That led to the rule for caps.
With that rule, six more runs of each overlapped, on a busy machine: a mean wait of 1.0 to 2.6 ms, against 1.2 to 1.8 ms before either change. That is too noisy to rule out a small cost.

**Review.** A second tester ran the four capped moves on real processes, eight times each with the programs of `8d6063c` and with the rule for caps, in turn, on a busy machine. No run broke a promise. The mean wait was 0.8 to 1.9 ms before and 0.9 to 1.8 ms after, and was higher after in five pairs of eight. So the doubling is gone, and a small cost can't be ruled out.

## After 0.4
**The limit.** A host sends nothing while it has no core, and a link's idle time can't be made up. So the floor is plain TCP's rate on the same cores, which the figures above put at 2.1 Gbit/s of 3.7 with half of each core gone.
One move keeps 0.78 to 0.89 of that, and a crowd 0.85 to 1.05. The rest is the price of a short queue for other guests' faults, and no promise depends on it. These were not measured again.

The three scenarios' excuse was removed, and then put back unchanged, since nothing had been done about its cause. The suite prints the share of the CPU that was stolen from each.

An independent check, by a model, did not refute the limit at plain TCP's rate. It called the other 11 to 22% a choice.
