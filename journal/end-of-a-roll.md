# The end of a roll

*2027-01-08*

**The problem.** The main job's hybrid roll took 0.90 of 0.3's time, against a target of 0.85. [The rough weekend](weekend.md) took 1.152 times the calm one's, against 1.15. Both ended with a few hosts working alone.

We drew the main job's timeline from its controllers' logs, with memory, links and workloads cut to a sixteenth. The roll idles in four places:

| | for | |
| --- | --- | --- |
| the first wave is being patched | 5 s | there is no patched room yet, and using other room would move more guests twice |
| the election | 4 s | |
| the hold for a silent rack | 13 s | a power probe needs that time |
| the heaviest host sends last, and mostly alone | 13 s | its rack may have only one sender, and light hosts go first |

## More senders in the second half
The limit on a rack's senders bounds what one switch can freeze, and a switch freezes no guest in its pre-copy. So three rules now apply to a hybrid roll, once half of its hosts are done:

- **Racks.** A rack may have twice as many senders.
- **Width.** For each host that could be down but is not, one more may be emptying. No more hosts are closed than a roll could close before.
- **Weight.** In the last two waves, heavy hosts go first.

These are the seconds that `ferry plan` forecast, as the mean of 30 to 60 runs with the main job's faults. No variant changed the moves or the stall of a guest.

| | main job | the same, no faults | 48 hosts, 80% full | 24 hosts, 60% full | the same, patches of 60 s |
| --- | --- | --- | --- | --- | --- |
| before | 73.5 | 55.4 | 176.6 | 138.0 | 520.0 |
| racks alone | 67.0 | 54.6 | 162.1 | 120.3 | 520.1 |
| width alone | 73.5 | 55.4 | 176.0 | 137.7 | 520.2 |
| weight alone | 73.6 | 55.4 | 176.8 | 137.4 | 519.9 |
| racks and width | 66.9 | 50.5 | 155.4 | 112.9 | 520.2 |
| racks and weight | 67.1 | 50.0 | 161.5 | 118.6 | 519.9 |
| **all three** | 67.1 | 46.8 | 154.9 | 112.3 | 520.1 |
| all three, once a third are done | 66.7 | 45.9 | 151.9 | 107.3 | 519.5 |
| all three, from the start | 71.1 | 50.3 | 150.2 | 108.3 | 524.2 |

We chose the half, since a roll that halts in its first half then exposes just the guests that it did before. Where patches take long, the limit on hosts down sets the time, and nothing changes.

On real processes, at a sixteenth of the size, on a machine that ran these three and one full job side by side:

| seed | before | racks alone | all three |
| --- | --- | --- | --- |
| 212201 | 79.5 | 82.5 | 77.0 |
| 212202 | 75.8 | 74.4 | 71.1 |
| 212203 | 75.9 | 69.0 | 70.0 |

The mean stall was 0.011 to 0.013 s before, and 0.010 to 0.013 s with all three. The full jobs beside them took 91, 86 and 81 s with all three. The four jobs kept 20 cores busy, so those times can't be compared with others.

Alone on a quiet machine, with whole handovers, `b266279` took 75.5, 74.7 and 71.5 s (seeds 215601 to 215603), with a mean stall of 0.0036 to 0.0040 s.
[The last series](measurements-of-0.4.md) had medians of 79.7 s before this change and 88.1 s for 0.3, which would make the ratio 0.85. But 0.3 has also taken 81 s, and was not run in turn with these, so they don't show that the target is met.

## Scouts
A host at a tenth of its speed needs two or three hours to empty, and one in a hundred is that slow. So the last wave of a large fleet nearly always has some. A host that has moved no guest has shown no speed.

| option | |
| --- | --- |
| empty the last waves hours ahead | a cell that is 80% full has room for only about one more wave |
| measure each link with made-up traffic | a new message between agents, which 0.3 lacks |
| **each host of the last quarter sends its smallest guest early, and one that is slow is emptied first** | chosen. That guest must move anyway, and fits in a gap on a patched host |

Only the last was built. A new leader scouts again, with each host's next guest.

These are all the full runs with scouts, under a load average of 200 to 500. In the last two, the benchmark's processes came before the machine's others.

| seed | calm | rough |
| --- | --- | --- |
| 210801 | starved of CPU, and its API stopped answering | starved too, and halted for hosts that fell silent |
| 211701 | 20.08 hours | halted at 2,694 hosts, before any scout had gone, by [a bug](bugs/jobs-short-test-of-a-source.md) |
| 214401, with that fixed | 20.10 hours | completed in 20.92 hours, of which 5.21 were held: **1.041 times** |

In that run every slow host had been begun after 15.4 hours, and was empty after 18.4. The last sound host was begun after 19.6. The roll was also held for 1.7 hours less than in the run that took 1.152 times, so not all of the gain is the scouts'.
