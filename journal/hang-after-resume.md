# A hang just after a resume

*2027-01-05*

**The problem.** A hung stream is normally replaced within a few round trips. But in the main job at a quarter of its size, in pure post-copy, 8 runs of 25 had a resume
of 1.5 or 3 s. In those that we traced, it was the hang that waits out the switch's reboot, and lands on the first move to resume.

We suspected the [new pacer](rate-controller.md), since the old one had it in one run of eighteen. Printing the path finder's state showed two older rules instead. Each took an outage for a slow path.

| cost | the rule that was wrong | the rule now |
| --- | --- | --- |
| 1.5 s | Every probe that did not win counted against the path, and two stop all probing. A hang and an outage, or two outages, used both up | only a probe that the channel has beaten counts |
| 3 s | A ration meant congestion, though every resume brings one as a precaution | a channel that opened within 20 ms, and has answered each ping as promptly, may try a new port |

It is probably commoner because a roll now holds while a rack is silent, so the waiting hang has no other move to strike. We did not test that.

## Options
The price of an eager probe is a needless pause in a storm. storm-thin-wide has 40 moves and allows 60 pauses. These are single runs, in pure post-copy.

| under a ration, a channel is probed | pauses |
| --- | --- |
| after 3 s with no page, as before | 45 |
| as soon as ever, with pings as frequent as ever | 57 |
| if it has been prompt, with pings as frequent as ever | 49 |
| **if it has been prompt; the first ping still waits 250 ms** | 43 to 46, in four runs |

Promptness earns a new port and nothing else. Letting it hasten the trial of small segments too would make [a false black hole](#left-open) likelier, which we only argued.

## Figures
| the longest resume of a run, s | before | after |
| --- | --- | --- |
| one guest; a hang follows a cut | 3.0 in three runs of six, else 0.05 | 0.05 to 0.30, in five runs |
| one guest; a hang follows each of three switch reboots | 1.5 or 3.0, in six runs | 0.04 to 0.29, in four runs |
| the small main job: runs with one over 1 s | 8 of 25 | 1 of 22 |

The small main job's stall did not change measurably: 1.15 s against 1.22 before, over 16 pairs of runs that each shared a machine and a seed. Single runs range from 0.8 to 2.0 s, mostly by how many guests are split when the switch reboots.
All but six of those with the change, and the runs with one guest, used a draft that also let promptness hasten small segments. We did not find the cause of the one slow resume that was left, of 1.9 s.

## Left open
- **A false black hole in a hybrid storm** aborts a pre-copy in most runs of storm-thin-wide and storm-thinnest, even on a calm machine. In the case that we traced, a probe with small segments won as the link came back,
  and the leader aborted the move 0.65 s later. A barred move is meant to get 3 s in which to prove full segments, but its time as stuck includes the outage before.
  [It now counts from the change of path](storms-short-of-cpu.md).
- **On two cores** storm-thin-wide in hybrid mode failed 3 runs of 8 before this change, and 3 of 8 after it. The failures that we read were moves that crawled after the heal. [The pacer was the cause](storms-short-of-cpu.md).
