# How many moves a link is given

*2027-01-10*

**The problem.** With 6,000 hosts, [a slow rack](where-the-time-goes.md#why-the-last-ones-were-last) had 13 to 15 hosts emptying and two moves leaving it, and that made most of a tail of 118 s.
The records show the same all through the job. A move between racks took 2.1 s on average and one inside a rack 0.24 s, so nine in ten of the moves that were copying crossed an uplink.
A move between racks had been prepared for 2.0 s before it was released.

The planner counted an uplink's places as its best total over the best rate of one move. That takes moves that are each slow for an uplink that is full.
[Doubling the places](turns-for-writers.md#what-the-same-knowledge-allows) did not mend that, by reading: it counted only moves with 65% of the cell's best rate, and called an uplink full for good once three slow ones had crossed it.

| option | verdict |
| --- | --- |
| Compare only with moves that crossed | argued: one quick move among slow ones sets the bar again |
| Divide the best total by the moves' present rate | argued: on a full uplink that always gives one more than there are |
| No limit for pre-copies | argued: a guest's rate of writing is unknown until it has been copied for a while |
| **Try twice as many, and keep them if the total rises** | chosen |

A trial starts from the better of two windows of a second, and each added move must bring 35% of what one carried before. It has four windows, since a move on real machines took 3 s to reach its pace.
One that fails is repeated after 5 s, and then ever more rarely. A guest that writes over a quarter of its share halves the places. Jobs in post-copy mode keep the old count.

**What it costs.** A full uplink has four calm pre-copies instead of two or three during each trial, and until those end.

**A wrong first version** began each trial from the number of moves that were under way. After a failed trial those were still that trial's, so each failure doubled them, and a full uplink had twelve. Its first test found that.

## Hosts' links, slow crossings and slow hosts
Of what this section and the next describe, only the rules for racks and for slow hosts were kept. [The last section](#what-was-kept) says why.

**What each idle link waited for,** by the records of [the second table](where-the-time-goes.md#the-second-table-after-wider-rolls-and-batched-writes):

- In `real-bytes`, 11 to 16 hosts sent to 13 to 19, nearly all with one move each. A lone move had a median of 1,500 Mbit/s, and a tenth had under 810, where plain TCP had 2,340. So links waited for the slower end of a pair.
- **Its limit of 27 hosts leaves out the receivers.** An emptying host keeps 10.5 GiB free on average, and a patched one that is being filled 8, so 285 GiB allow about 15 of each.
  With every link at plain TCP's rate and no fault, the model below takes 237 s. More senders would only queue for the same destinations, so the goal of 210 s needs guests to move twice, or quicker links.
- In `full-count`, 39% of the moves crossed racks, and took 85% of the time in copying. A guest took any free link rather than wait for its own rack's, and so took the room that another rack's guests needed. Those then had to cross too.
  A host's room stayed closed for 13 s instead of 3, and that room sets how wide the next wave is.

**The method.** [A model](experiments/large-rolls.patch) runs the real leader under fake time, with shared links and rates fitted to those records. It has no faults, no later passes and no limit of CPU, and `full-count` has two fifths of one cell.
With neither kind of trial it gives 560 s for `real-bytes`, where machines took 587. Its `full-count` takes 183 s with a tail of 58%, where they took 247 and 50%. Each figure below is of seeds 1 and 2, which is too few for small gains.

| `real-bytes`, if each move is what is slow | s | tail | moves for each guest | aborted |
| --- | --- | --- | --- | --- |
| no trials | 563, 558 | 15% | 1.19 | 1.1% |
| trials of uplinks and of hosts' links | 404, 353 | 20% | 1.22 | 0.1% |
| **and slow hosts early, and no sharing onto unpatched hosts** | 414, 372 | 11% | 1.19 | 0.1% |
| slow hosts early alone, with the wrong first version of the trials: without, with | 333, 358; 376, 315 | 13%; 7% | 1.22 | 0.1% |

If theft slows all of a host's moves together instead, one seed took 604 s against 720, with that first version. On sound, stated links it took 237 s either way, as no trial begins there.

| `full-count` | s | tail | moves for each guest |
| --- | --- | --- | --- |
| no trials | 158, 208 | 58% | 1.12 |
| trials of uplinks | 118, 128 | 18% | 1.11 |
| with hosts' links and inherited widths (first version) | 138, 114 | 40% | 1.10 |
| and a guest waits for a link in its rack (first version) | 104, 144 | 48% | 1.10 |
| **all, and a host waits for room in its rack** | 84, 85 | 36% | 1.09 |

- **Nearly all of the last gain is the host's wait.** Hosts' trials gain nothing here, and fill the uplinks with more moves. The model had slow crossings declared from the start, where a leader first needs eight moves of each kind.
- **Slow hosts early** shortens the tail, but showed no gain in time.
- **Sharing in the first wave** was quicker, but then every guest of that wave has left before a patched host is back, and moves twice. So it is left out.
- **The tail's goal of 15% is missed** in `full-count`. We infer that the slow rack's own moves make what is left.
- **What it costs.** A busy guest whose rate of writing is not yet known may begin beside three others. No further move joins them once that is known. Its lost time has not been measured.
- **The main job is not changed.** Its links are stated and full, and its 16 hosts are no large roll.

**On real processes,** a host with a link of 200 Mbit/s was emptied of twelve guests onto three hosts that had been slowed to 70, and the leader crashed on the way. It took 21 s with the trials of hosts' links, and 40 s without.
But a guest lost 25 ms on average instead of 14, and the worst 155 ms instead of 27. That is one run each, side by side on a busy machine, and the cause was not traced. More runs must settle it.

## After the third table
These follow from [its records](where-the-time-goes.md#the-third-table-after-trials-of-links-and-a-transport-that-is-steered-by-loss). They were written before anything was measured.

| change | why | hoped for |
| --- | --- | --- |
| A trial adds only moves to other hosts | A second move to the same one [cost stall](lost-time-on-shared-links.md) and gave 1.06 times the rate, so it also made the trial fail | up to 75 s in `real-bytes` |
| A wide roll prepares a move only just ahead of its turn | Prepared moves held a tenth of all room, and one waited for 178 s behind a slow guest | 15 to 45 s there |
| Four brief moves share a link | A move copied for 0.05 s, and held its links for 0.54 | up to 13 s in `full-count` |
| A rack that lags uses others' room at the end | The last hosts waited for an eighth wave, with 256 GiB free elsewhere | 3 s or more there, all of it tail |

Brief moves help only where a guest is copied in 0.15 s, which is 450 MiB at 25 Gbit/s. The weekend has few such guests or none. They also share links, so their lost time must be watched.

**A fault found by reading.** A move to a canary began only on free links, but a later move could join it on its source's. None may now.

| not built | why |
| --- | --- |
| Give a waiting prepared move another destination | Each would be an aborted move. One that is prepared late should seldom wait. |
| Send a large guest to a host that was a quick source | It predicts nothing. Hosts whose last four moves had under half of the median rate later received at 1.18 times their sources' usual rate. |
| Let the source start each prepared move after the last | It would hand guests over with no fresh word from the leader, so a hold would take longer to bite. |
| Send orders before the store has their records | That rule keeps the promises through an election. |
| Three hosts of each rack in the first wave | It costs 0.05 moves for each guest. |
| Hold only the cell whose racks were cut off | A safeguard: every cell has the same patch. The first 12 s were the power probe's. The rest of the 25 was for hosts that fell silent in their patch or just after it, which is how bad firmware looks. |
| Go on while another cell elects a leader | A safeguard too, since that cell's hosts may be unwell meanwhile. |

So `full-count` should stay above its goal of 99 s, at about 110, and `real-bytes` above its 314. Its slowest source took 355 s by itself, and nothing here makes that one quicker.

## What was kept
A model that had not written these changes measured each with [a switch](experiments/trials-of-hosts-links-switches.patch), and tried to break them.
The rules for racks and for slow hosts stay. The others are in [a patch](experiments/trials-of-hosts-links.patch), and a source again starts a further move only if it has shown far more speed.

**In the model,** these are means of seeds 1 to 6, in seconds. One seed differs from the mean by up to a quarter, so a difference of under a tenth shows little.

| change | job | without | with | beside | verdict |
| --- | --- | --- | --- | --- | --- |
| a roll keeps to its racks | `full-count` | 138, 135 | 99, 105 | all the others; no trials or brief moves | **kept** |
| a rack that lags uses others' room | `full-count` | 104, 114 | 99, 105 | the same | **kept** |
| slow hosts early | `real-bytes` | 464, 670 | 432, 634 | the same | **kept** |
| trials of hosts' links | `real-bytes` | 634 | 432 | all the others | out: it fails with grey hosts, and may raise lost time |
| a further move goes to another host | `real-bytes` | 442 | 432 | all the others | out, with the trials |
| a move is prepared only just ahead | `real-bytes` | 448, 586 | 432, 634 | all the others; no trials or brief moves | out: it costs time without the trials |
| brief moves overlap | `full-count` | 96 | 99 | all the others | out: no gain |

None of the kept ones raised the moves for each guest. The rows without trials also lack the older rule for a further move, so they flatter the trials.

**On twelve machines** of 8 cores, and four for control, each ran once, in turn, with no faults. Every build but "before" also had a transport that was steered by loss.

| job | build | s | lost time, ms: mean, worst | moves split | cores stolen |
| --- | --- | --- | --- | --- | --- |
| a roll of 12 hosts, with a fifth of the guests of `real-bytes`, at half their size | before | 170 | 12.1, 117 | 3 | 3% |
| | all the changes | 185 | 16.9, 260 | 3 | 5% |
| | all but the pause at a handover | 145 | 13.4, 218 | 3 | 4% |
| the same guests, emptied from four hosts onto eight | before | 107 | 14.8, 185 | 3 | 7% |
| | all the changes | 76 | 10.1, 90 | 6 | 2% |
| | those that were kept | 80 | 13.0, 269 | 5 | 5% |
| a fifth of `full-count` | before | **142** | not kept | | |
| | no trials and no pause | 69 | 75.5, 395 | 28 | 5% |
| | nor brief moves, nor late preparation | **64** | 69.9, 395 | 9 | 2% |

- **Keeping to the racks halves the job** on real machines too.
- **The trials' gain is within the noise** at this size, and the pause showed no gain in lost time. Brief moves and late preparation together gained nothing, and split three times as many guests.
- **A wrong guess: that the trials make rolls halt on sound firmware.** The lab's rolls have no limit on failed hosts, so no table has met [the guard against slow firmware](bugs/rolls-uneven-speed-halts-a-roll.md).
  With that guard and a soak of 10 s, the model's `real-bytes` halted for three of the first four seeds with all the changes, and for one with none. We took the trials out partly for that.
  But of ten seeds, four halted with all the changes, five with none, and two with those that were kept. So the guard halts such rolls either way.
- **The simulator's grey hosts failed** in about a tenth of their seeds. Five of those passed once the trials were off, and we first blamed the trials. But others then failed, until steering by loss was taken out too.
  With today's transport and the patch, two of 200 such seeds still fail, as their evacuation takes too long. With only what was kept, none of those does, nor any of 500 others.

**So the trials stay out.** They fail the simulator, and the only run at full size that had them raised lost time, though it also had steering by loss. Without both, `real-bytes` [lost less time than ever, and took 95 s longer](where-the-time-goes.md#the-fourth-table-after-the-later-changes-to-links).
They need a fix for grey hosts, and a run at full size with today's transport.
