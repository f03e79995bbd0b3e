# transport-crawl-on-needless-losses: after a thin spell, moves crawled on a machine that was short of CPU

**Fixed,** as far as the machine has CPU to carry more.

**Found by.** A full run of the suite, in `moves_crawl_after_a_thin_spell`. Four moves had 0.86 to 1.23 Mbit/s in the 10 s after the mend, where 1.25 were due.

**How it was repeated.** [with_stalls.py](../experiments/with_stalls.py) stops each agent and the delay line for half of the time, up to 80 ms at once. That scene then failed every time. It also fails by itself at a load of 240 on 32 cores.
[crawl_margins.py](../experiments/crawl_margins.py) gives each move's *margin*: its rate in those 10 s, over what is due.

**Cause.** We logged the rations, the pacers and each lane's TCP. This is the third bug in which a slow move took something else for a full link, and there were four such things.
1. **Late packets were taken for lost.** TCP sends a packet again after about two round trips, and hears 40 to 400 ms later that it had arrived. We counted it at once, and never took it back. In the trace that we read, the losses after the mend were of this kind.
   Each renewed the ration for 4 s, and left the whole host one answer at a time for a second. Rations outlived the mend by up to 11 s.
2. **A calm ration could not grow** if a receipt took long, since what it had on its way went by the quickest recent one, and by 50 ms at most.
3. **The pacer then took jitter for its own queue.** It yielded in every round for 2 s, until a queue had stood for a whole beat, and in half of them afterwards. A move that began at 600 kB/s had 360 after 2 s.
4. **Each lane's TCP kept the thin spell's threshold** of two or three packets. We saw that, and did not measure its part.

**Fix.** There is now one rule: only a real loss holds back a move that is recovering.
- A loss is still told at once, and is taken back if TCP hears of the duplicate. The ration then undoes what that loss did to it.
- Once losses have ceased, each receipt makes room for one more answer.
- For 6 s after a ration, or after a move has been under 200 kB/s, its pace doubles in each round up to 1 MB/s, whatever the queue.
- The bulk lanes begin a new slow start once an overload is over.

Each figure is one run's worst margin of 80 moves, in post-copy. The load of the machine's other work changed all the time, and it sets the most that the lab can carry.

| the scene | before | after |
| --- | --- | --- |
| as it is, at a load of 60 to 180 | 7.6, 2.4, 2.1, 1.5, 1.3, 1.1 | 9.7, 8.7, 7.8, 4.4, 4.1, 3.6, 3.1 |
| as it is, at a load of 220 to 270 | 1.2 and 0.9, and both failed | 3.5, 2.0, 1.4 |
| with stalls, at 105 to 245 | 0.6, 0.4, 0.3, and all failed | 3.3, 1.8, 1.5 |
| the seconds until the slowest move had half of its share, in the first row | 5.8, 14.5, 12.5, 18.0, 18.8, 19.2 | 3.2, 2.8, 3.0, 4.0, 6.5, 2.8, 5.5 |

The runs before all had a load of 100 or more, and the best two after had less. One more run after the fix was lost when the machine ran out of memory. Before the last small change, five runs had 1.4 to 5.8, and two with stalls 2.0 and 2.2.

With stalls, the first, third and fourth changes together took the worst margin from 0.5 to 1.7, and the median from 1.0 to 2.4. The others' own gains were lost in the load's noise.
At a load of 250 the lab carries only about 3 Mbit/s for each move, before the fault too. The traces there have windows of 80 pages and rounds that deliver half of the pace.

| other scenes, after: the worst margin | post-copy | hybrid |
| --- | --- | --- |
| `storm-thinnest` | 8.9 | 9.0 |
| `storm-thin-small` | 8.5 | 8.8 |
| `storm-thin-resets` | 9.8 | 8.4 |
| `storm-thin-wide` | 4.2 | 4.5 |
| `storm-giants` | 5.9 | 5.6 |
| `storm-thin-uplink` | not run | a median of 38; every move had half of its share, or had ended, within 2 s |
| `foul-weather` | not run | 11.8 |
| `storm-too-thin` | 6.6, 7.5 | medians of 13.8 and 14.7; many moves are given up as slow, before the fix too |
| `storm-thinnest` at 150 ms | 2.7 | not run |
| `flaps-on-a-far-path` | 6.0, 6.0 | 4.7, 4.7 |
| `deep-queue-after-a-cut` | 16, or the move ended within a second | 31, 12 |
| `out-of-the-mud` | 13.5 | 13.8 |

Most of those ran before the last small change, which keeps one late round from undoing a climb. The slowest resume of `storm-too-thin` was 5.9 to 7.8 s in eight runs, against 5.8 to 8.2 in five before.

**Wrong guesses.**
- We suspected [the fix before this one](transport-crawl-under-a-needless-bbr.md). But no move in the traces was on BBR or left to TCP, and the release before that fix failed on one shared core too.
- The first draft let every move under 1 MB/s climb, at all times. Twenty split guests on 80 Mbit/s with a queue of 200 ms then lost 10.0 s each, against 2.5. With the 6 s they lose 2.5 to 2.7.
- The first `with_stalls.py` read `/proc` between two signals, which on a busy machine probably stopped agents for seconds. Two runs of drafts then had margins near zero, with paused moves and seconds in which no round ended. One run of the old programs was as bad. They are not in the table, and nothing like them followed its mending.

**What remains.** With the whole lab on one shared core, or with stalls at a load of 200 to 300, drafts of this fix still failed, as the old programs did. So did one run in hybrid mode with stalls, with one violation against 41 before.
A ration still lasts up to 4 s after the last real loss.

**Cost.** A move that climbs on a link which has less than 8 Mbit/s for it may fill that link's queue, if the queue is deep.

**Test.** `LossCount`'s tests, `LossesThatAreTakenBackNeitherKeepItAliveNorLowerIt`, `NoMoreIsUndoneThanIsTakenBack`, `OnlyRealLossesHoldASlowFlowBack`, `OneLateRoundDoesNotUndoAClimb`, `TcpStartsAfreshOnceAnOverloadIsOver` and `ARationOutgrowsReceiptsThatTakeLong`. The scene that failed is unchanged.

**An independent check** found one more cost. In `storm-thinnest` with an uplink of 400 Mbit/s and a queue of 50 ms, the link was thin three times, with 2 s between the spells and an outage in each.
In five runs each, split guests lost 48.2 to 51.6 s against 44.2 to 46.5 before, and the 99th percentile of a fault was 175 to 310 ms against 68 to 164. The job took as long, and no resume took over 5.9 s.
