# How wide a roll goes

*2027-01-10*

**The problem.** On many machines the main job mostly waited. A roll emptied only as many hosts as may be down, and 11% of its moves were aborted for a quicker host.
A roll of a cell that is 90% full took 2.6 times its limit, with 0.7 hosts down of the 6 allowed.

**How it was measured.** Times and moves for each guest are forecasts by `ferry plan`, unless a row says otherwise. [A patch](experiments/width-of-a-roll-switches.patch) had a switch for each rule.
Hosts of uneven speed are in [another](experiments/uneven-rolls.patch), under fake time. Its moves don't share links, so it flatters width. On many machines it has since [gained little](where-the-time-goes.md#the-second-table-after-wider-rolls-and-batched-writes).

## Gathering room
Full cells have hosts of 2 TiB, guests of 64 to 512 GiB (to 256 at 97%), patches of 45 minutes, a canary, and a fifth of their hosts may be down.

| hours / moves | 500 hosts, 90% full | 500, 97% | 100, 90% | 100, 97% |
| --- | --- | --- | --- | --- |
| before | 18.5 / 1.03 | 49.8 / 1.01 | 18.3 / 1.03 | 35.2 / 1.02 |
| tight packing alone | 16.4 / 1.03 | 42.5 / 1.02 | 14.5 / 1.06 | 33.0 / 1.02 |
| small guests into holes alone | 13.6 / 1.19 | 27.4 / 1.07 | 13.4 / 1.16 | 24.8 / 1.07 |
| both, but the own rack before the tightest host | 13.6 / 1.16 | 27.0 / 1.07 | 13.3 / 1.12 | 24.2 / 1.07 |
| both | 13.1 / 1.16 | 27.1 / 1.07 | 12.7 / 1.13 | 24.3 / 1.07 |
| **both, with the final limits on when** | 13.5 / 1.12 | 27.1 / 1.07 | 12.8 / 1.13 | 24.0 / 1.06 |

- **On real processes,** 30 hosts of 512 MiB that are 90% full took 147 s with 1.15 moves a guest, in one run on a busy machine. Two earlier runs of the old code, not in turn with it, took 251 and 271 s with 1.05. A guest's stall was 9 ms, against 8.
- **Of 24 random cells,** 85 to 96% full, 18 were quicker by 1 to 54%, five took the same time within 0.1 hours, and one fitted neither before nor after.
- **It costs** moves, and stall in proportion. With tight packing, about twice as many moves leave their rack.
- **A wrong guess:** that it would pay wherever room is short. At 80% full with patches of 5 s it added 0.09 moves and saved nothing, as links were the limit. At 70% it added 0.17 and saved no wave.
  At 75 and 80% with long patches it saved 15% for 0.09 to 0.13 moves. We left those alone, since a guest's lost time is the user's number. So a cell must be five sixths full.
- **At 97%** the bound is about 19 hours. Only the smallest guests fit the holes, and they are a seventh of the bytes, so we infer that the room in hand grows by only that share in each wave.
  Guests would have to step aside between waiting hosts, to make holes for larger ones. That was not tried.

## Emptying more hosts
The places to go down stay filled only if that many hosts become empty in the time of one patch. So a host that takes longer does not count while it is sending.
That needs no estimate of links: a host that gets no link counts, which stops the widening.

| seconds, with patches of 5 s | 100 hosts, 5 down | 48, 12 down | 24, 6 down | the main job, calm | with its faults |
| --- | --- | --- | --- | --- | --- |
| before | 236 | 147 | 69.0 | 46.6 | 64.6 |
| width alone | 204 | 147 | 70.7 | 46.6 | 64.6 |
| and more senders in a rack | 145 | 148 | 73.4 | 47.9 | 65.4 |
| **and the host nearest to empty first** | 125 | 147 | 67.0 | 48.1 | 64.3 |
| the same, with the oldest first instead | 136 | 145 | 68.8 | 47.9 | 64.3 |
| the same, and heavy hosts from three waves before the end | 125 | 147 | 66.8 | 51.0 | 67.0 |

Moves did not change, except in the main job, where they rose from 1.19 to 1.20. So a roll of under 20 hosts keeps its old ways.
With one slow rack of six, under fake time, a roll took 78 s instead of 114.

**The main job gains nothing,** though the goal was 0.7 of its time. Its first wave has four hosts, and only patched hosts receive, so their links are the limit and not the number of senders.
By hand, a perfect order would need about 36 s when calm. A wider first wave would move more guests twice.
The same holds for 60 hosts that are 70% full with 15 down (263 s, and 264 now): their free room lies on about 16 empty hosts, each with one link.

**The weekend** is set by its window and its patches. One cell takes 36.1 hours as before, and 18.9 instead of 19.3 with no window.

## Aborts
A new move was expected to reach the cell's best rate, and the old one to stay as slow as its hosts had been. Now they go by the source's last four moves and by the move's own rate.
With 24 hosts whose speeds vary up to ninefold in spells, six rolls aborted 38 of 1,009 moves and threw away 11.8 GB, against 58 of 952 and 21.5 GB. The other rules here were on too. The goal of 2% is missed.
Three of the old rolls and two of the new halted, because a patched host was taken to be much slower than before. That is a lead to follow.

## Uplinks of unknown speed
A rack of hosts at a quarter of the speed was emptied in 64 s instead of 93, under fake time, once its uplink was measured in its own moves. One burst in a report still makes a move seem quicker than it is, and so an uplink narrower.

## On a quiet machine
`3ba5b251` and 0.5 took turns on 32 AMD EPYC cores that did nothing else, with the same fresh seeds. The figures are of all of 0.5's changes together. Every run kept the five promises and matched its replay.

| | seeds | `3ba5b251` | 0.5 |
| --- | --- | --- | --- |
| 30 hosts, 90% full: the job, s | 7311 to 7313 | 251.3, 249.0, 249.8 | **130.3, 130.3, 129.8** |
| moves for each guest | | 1.05 in each | 1.15, 1.15, 1.16 |
| a guest's lost time, mean, ms | | 7.8, 7.4, 8.2 | 8.7, 9.0, 8.7 |
| the main job, hybrid with whole handovers: the job, s | 73101 to 73103 | 77.2, 81.0, 77.8 | 82.4, 75.4, 76.9 |
| lost time, mean, ms | | 8.3, 8.7, 5.9 | 8.8, 5.5, 5.4 |
| CPU, s/GiB | | 6.79, 5.79, 4.95 | 5.74, 5.08, 4.92 |
| the main job, post-copy: the job, s; lost time, mean and worst, s | 73301 | 82.0; 0.625, 12.7 | 86.2; 1.31, 25.2 |
| `real-bytes-on-one`: the job, s; over its limit | 73201 | 145.7; 3.95 | 144.9; 3.93 |
| moves aborted; hosts emptying at once | | 13 of 770; 13.5 | 14 of 773; 13.5 |
| lost time, mean and worst, s | | 0.030, 0.69 | 0.026, 0.61 |

- **The full cell takes half the time,** and each guest loses about 1 ms more. Its three seeds ran side by side, with six moves of single guests. The old version's also had six Linux VMs beside them for a while, and took as long as it had before.
- **The main job gains nothing,** as forecast. The first three of its six hybrid runs were in turns in which the cores waited 90 to 220 s in all for the machine's host, against under 20 s later, and the very first touched fresh memory. So only the last pair compares CPU fairly.
- **Post-copy was worse,** in one run each. The worst guest's 25.2 s is as long as the switch's reboot, so that outage probably caught split guests in one run and not in the other. Earlier runs of the old code reached a mean of 1.34 s. [Three more runs of each](precopy-by-loss.md#post-copy-is-no-worse) showed no regression.
- **`real-bytes-on-one` gains nothing,** in one run each. It empties 13.5 hosts at once where 27 could send, just as before, with half of the cores idle or more. Its aborts are under 2% in both versions, so it does not show the 11% of many machines.

## Not built
| | why |
| --- | --- |
| [the hosts of a slow rack first](experiments/slow-racks-first.patch) | It gained 0 to 6%. A roll stays in the racks that have patched room, so it often learns late that another is slow. Two hosts of each rack should go early. |
| more destinations for a source whose link is half idle | The next guest would get only the rest of the link, and the leader does not know which guests are heavy writers. |
| a prepared move outlasts an election ([built since](prepared-moves.md)) | Its leader may have called it aborted without either host's word, in a write that the store lost. Waiting for that word would hold room and places for as long as a cut lasts. Such a move has copied nothing, and they were 0.5% of the moves of 6,000 hosts. |

## Trying to break it
- **One kind's proof counted for another.** With no canaries, a roll widened onto hardware that no guest had tried, and an empty soak counted as proof too.
  Now each kind that the roll has begun must be proven with guests. The forecasts above were made before that.
- **Under fake time,** 24 hosts that are 88% full kept their ceilings and their groups apart through elections, a pause, a cancel, a cut rack, a skipped host, a hold and a halt.
- **Gathering takes room from a rescue.** In six halted rolls a rescue still emptied its host. Fuller cells were not tried.
- **On real processes,** a wide roll also halted at a guest's death, and was finished by a controller of 0.4.0 that took over.
- **One source at a twentieth of its speed** halted one of three such rolls, which blamed a sound patched host. It did so with widening and gathering turned off too, and is still open.
  One that completed took 459 s instead of 724.
- **The simulator's fleets are too small** for these rules. A build with 7 to 10 hosts, in which any roll counts as large, passed 600 seeds with `--policies`.
- **A wrong scene.** The first case on real processes had moves of 2 s. On a busy machine a patch took longer than that, so the roll rightly stayed narrow, and the case failed in four of its first five runs there.
  Now its moves crawl until the roll is seen to be wide.
