# When to hand a guest over
*2027-01-10*

**The problem.** A guest that goes whole loses milliseconds, and one that is split loses seconds. Often it was Ferry's own thresholds that split it: half of the data for all later passes, two excused passes, two untracked sweeps, and three bad samples.
None of them knew the link's usual rate, or that the path had just been cut. Here *k* is a guest's rate of writing over its link's rate.

## The rule
Waiting has one price: a second of it must save the guest 50 ms, or 200 ms where the passes cost the guest faults. [protocol.md](../docs/internals/protocol.md#when-the-passes-end) has what follows from that.

| design | verdict |
| --- | --- |
| the old thresholds, loosened to 97%, four times the data and 40 excuses | one run each: it reached 0.10 s at k = 0.75, but took 56 s at k = 2, since a sweep that had levelled off still seemed to gain |
| a fixed time for which a path is remembered as bad | argued: no one time suits both a rest of 0.1 s and one of a minute |
| the host's `link-mbit` as the usual rate | argued: a move behind a shared uplink or a cap never reaches it, and would always wait |
| one price, and trouble that is expected to last as long again as it has | chosen |

The bound of eight times the data was judged: a minute of flaps uses about six and a half at k = 1.

## What it gains, and what the job pays
The cases are in [scenarios/writers](../scenarios/writers), and `./dev bench writer-flap` runs one. "Now" is seeds 7701 to 7703, **on a machine with five times more work than cores.**
"Before" is from earlier runs of 3ba5b251 on a busy machine, and was not run in turn with these. [The figures of quiet cores](#on-quiet-cores) replace both.

| case | lost before, s | lost now, s | goal | job before, s | job now, s |
| --- | --- | --- | --- | --- | --- |
| brownout | 12 to 15 | 0.062, 0.046, 0.052 | 0.1, met | 29 | 37 |
| shared-uplink | 5 to 5.7 | 0.030, 0.077, 0.046 | 0.1, met; one guest of twelve was split | 27 | 46 |
| flap | 9 to 11 | 1.17, 0.83, 0.80 | 2, met | 62 | 82 |
| hung-receiver | 5 | 0.003, 0.004, 0.012 | 0.1, met | 24 | 27 |
| three-quarters | 0.5 to 0.7 | 0.18, 0.16, 0.16, all whole | 0.1, **missed** | 15 | 24 |
| twice | 4.2 | 4.1, 3.8, 4.0 | 3.4, **missed** | 12 | 34 to 43 |
| rtt10 | 0.2 | 0.13, 0.09, 0.21, all whole | 0.06, **missed** | 14 | 14 to 22 |
| rtt50 | 1.3 | 0.54, 0.38, 0.66 | 0.3, **missed** | 26 | 20 |

Other sizes and rates, on seed 8811, with the old and the new agent side by side, one run each:

| case | lost, s | job, s |
| --- | --- | --- |
| 384 MiB, k = 0.6, a third of the rate for 35 s | 12.2 → 0.03 | 29 → 46 |
| 192 MiB, k = 1.3, down for 6 s in every 9 | 7.8 → 0.81 | 37 → 56 |
| 300 MiB, k = 0.85 | 0.65 → 0.17, and 0.26 later; still split | 10 → 15 |
| 640 MiB, k = 0.7 on a hot set | 0.21 → 0.10, split; 0.085 and whole later | 15 → 16 |
| 256 MiB, k = 1.4 | 1.36 → 0.95 | 13 → 20 |
| 384 MiB, k = 0.55, a round trip of 20 ms | 0.49 → 0.23; still split | 14 → 14 |

**The main job** was run only at an eighth of its sizes and rates. Side by side on four seeds, it took 77.9, 79.8, 79.1 and 77.4 s before, and 74.2, 78.0, 77.9 and 76.6 s now. A guest lost 0.008 to 0.009 s either way.
Three more runs of the new agent, with no partner and at the machine's busiest, took 77, 88 and 102 s. Their later passes took no longer than the old agent's, and none waited for its path.
The large guests were not run. The outrunner will probably send more than its target of twice its data.

## What stands in the way
- **Short passes are slow.** At k = 0.85, a pass of 3,100 pages took 0.27 s on a link that needs 0.21, so the passes level off before the rest fits. The same sets the blackout at 10 ms, where 900 pages took 89 ms.
- **At 50 ms** two round trips use up the whole handover's 100 ms, so the guest is always split.
- **At k = 2** the rest is now within a fifth of the least possible, 5.2 s against 4.5. What is left of the loss is the time of each fault. The job pays three times its length for a tenth of the loss, which is near the price.
- **The simulator allows a slow source about 2.5 copies' time.** Passes that truly gain can now take longer. The suite's 200 seeds with a grey host pass, but of seeds 1 to 400 with `--grey`, 143 fails for that.
- **A link that was slow before the move began** passes for usual. The shared uplink gains only because its passes meet congestion.

## What a review found
[The next section](#what-was-changed-after-it) has the cures. The tables above predate them.

- **The leader takes a patient move for a stuck one.** No report counts pages that are sent again, so a job shows no progress after its move's first pass.
  With `--stuck-after-s 6`, 96 MiB and k = 0.9, the job was called stuck after four passes, and with 3ba5b251's agent it was not (`tests/bugs/patient_move_makes_its_job_stuck.py`, one run each).
  At the default of 300 s, that needs a guest whose one copy takes some minutes. By `patience.cc`, a roll also stops waiting for room after 60 s of such passes.
  The report needs a count of all pages installed, and the leader a time of progress that is apart from its rates.
- **Seed 143 is a needless delay.** One move's rests were 159, 120, 117, 90 and 108 pages. It made another pass after 117, for which 49 s had saved under 1 s, and another after its rest had grown.
  It committed at 322 s, and was still split for 76 s. The first commit of 3ba5b251 comes at 73 s. Another move went on after 40 and 44. The likely cause is that a sweep is judged by other things than its rest, and a protecting one counts as a whole pass.
  Two such moves also shared the link throughout, where one at a time would have gained.
- **At k = 2 the rule does not keep its price.** The job pays 22 to 31 s for 0.1 to 0.4 s, where 50 ms a second asks for 1.1 to 1.6 s. For even writes, a first pass leaves 1 - (1 - e^-k) / k of the data, and no pass leaves under 1 - 1 / k.
  At k = 2 those are 57% and 50%, yet a first pass "gains" up to 62%. And each sweep is judged by what the last one gained, so one too many is made. A `kLevelOfFirstPass` of 0.55 should end such a move after one pass; that is not tried.
- **A hurry is judged only between passes.** A job that turns urgent, or a window that closes, waits for a whole slow pass.

## What was changed after it
The figures here are reckoned for a guest that writes evenly. [The next section](#what-the-first-runs-showed) has the runs.

- **Progress.** The source's count of all pages sent is [progress too](bugs/passes-patient-move-is-called-stuck.md).
- **A sweep is judged by the rest that it saved,** over the pages that it sent. The sweeps' own counts lag by half a pass, so they count only within the samples' error. For a guest of under 4 MiB, as in the simulator, that error is 0.
  The next sweep is expected to save half as much. That stops k = 1 after five passes and k = 1.4 after three, where the next would have saved 0.08 and 0.03 s a second.
  The other option was to extrapolate from the last two savings. It fails for a small hot set, whose first pass saves far more than any sweep can.
- **A protecting sweep** no longer counts as a whole pass. It must leave less than it found, plus what the link could have sent while it idled.
- **A first pass gains only if it leaves at most 52%,** which is k = 1.7. So at k = 2 the job should take as long as before the rule, and the guest lose as much. **The goal of 3.4 s is given up:** no pass leaves under 50% of the data, against 57% after the first.
- **A hurry acts in mid-pass.** Urgency and the window's end are now apart, since an urgent move must still make its first pass.

## What the first runs showed
One run of each case, with the cures above and [the leader's turns](turns-for-writers.md), **on a machine with six times more work than cores.** The last four rows are bound by CPU there, and say little.

| case | lost, s | goal | job, s |
| --- | --- | --- | --- |
| brownout | 0.046, whole | 0.1, met | 39 |
| shared-uplink | 0.137, two of four whole | 0.1, **missed** | 52 |
| flap | 1.25 | 2, met | 117 |
| hung-receiver | 0.005, whole | 0.1, met | 32 |
| three-quarters | 0.52 | 0.1, **missed** | 36 |
| twice | 6.1 | 3.4, **missed** | 23 |
| rtt10 | 0.31 | 0.06, **missed** | 24 |
| rtt50 | 0.50 | 0.3, **missed** | 20 |

**The slow source still failed,** now at grey seed 50 and no longer at 143. Its check is unchanged. The scene was then forced, with guests that write about as fast as the slow link carries or faster. The check allows about 2.5 copies' time.

| rule | runs | the longest, in copies | least margin |
| --- | --- | --- | --- |
| no guest [awaits its split](turns-for-writers.md#what-the-first-runs-showed) behind a slow host | 48 | 2.53 | -0.04 |
| and the next two changes, which were not measured apart | 80 | 1.98 | 0.48 |

- **A moment's congestion earned a whole pass.** A pass of a minute counted as hindered for its first seconds. Congestion must now cover half of it.
- **Chance passed for a gain.** Rests of 159, 148, 123, 106 and 98 pages each earned another pass. A gain must now be twice the square root of the rest, which is under the price from 1,600 pages on.

Two other cures were argued and dropped. A price of 100 ms would split guests from k = 0.75 on. To hurry the moves of a host that is called slow would split guests in a brownout.

**One long outage bought eight passes.** In `long-cut`, a guest that outruns its link was copied seven more times after a cut of 60 s, and was then split all the same. The job took 161 s, of the 180 that the scenario allows.
The rule took that cut for a habit. A first outage now counts as 4 s at most, and the job took 96 s, and 120 s in a second run.

**Other tenants' bursts passed for a brownout.** Four flows shared the uplink for 2.5 s in every 3.7, so each pass was slow beside its own best half second. A rate that has come back twice in each of two passes now counts as usual.
A guest of 96 MiB that outruns its link had one run each:

| agent | lost, s | job, s |
| --- | --- | --- |
| 3ba5b251 | 6.1 | 15 |
| before that change | 4.6 | 50 |
| after it | 4.5 | 22 |

## On quiet cores
This rule, with the leader's turns, ran in turn with 3ba5b251 on 32 cores that did nothing else. Each version ran in its own lab, on seeds 86201 to 86203, which were new:

    taskset -c 0-7 python3 -m tests.lab run scenarios/writers/flap.json --seed 86201 --report FILE --keep DIR

Four cases ran side by side, on eight cores each, and about four cores were busy in all. Every run held, and none was repeated or left out. Lost time is the mean over a case's guests, and a goal is judged by the median run.

| case | lost before, s | lost now, s | goal | job before, s | job now, s | the job pays, s |
| --- | --- | --- | --- | --- | --- | --- |
| brownout | 9.5, 14.5, 14.7 | 0.018, 0.020, 0.015 | 0.1, met | 29.0 to 30.6 | 35.1 to 35.2 | 6 |
| shared-uplink | 5.4, 4.7, 6.3 | 0.060, 0.011, 0.011 | 0.1, met | 27.5 to 30.3 | 31.0 to 33.3 | 2 |
| flap | 11.5, 11.7, 9.0 | 0.38, 0.32, 0.32 | 2, met | 60.1 to 61.3 | 71.6 to 71.8 | 11 |
| hung-receiver | 4.9, 4.9, 4.9 | 0.003, 0.004, 0.002 | 0.1, met | 23.6 | 23.6 to 23.7 | 0 |
| three-quarters | 0.47, 0.41, 0.49 | 0.092, 0.055, 0.075 | 0.1, met | 14.4 to 14.5 | 18.2 to 18.3 | 4 |
| twice | 3.85, 3.88, 3.71 | 2.94, 3.59, 3.89 | 3.4, **missed** | 11.3 to 11.7 | 14.7 to 14.9 | 3 |
| rtt10 | 0.075, 0.082, 0.085 | 0.071, 0.083, 0.077 | 0.06, **missed** | 15.0 to 15.1 | 13.5 | saves 1.5 |
| rtt50 | 1.21, 1.34, 1.39 | 0.34, 0.38, 0.37 | 0.3, **missed** | 25.0 to 26.4 | 15.6 to 15.8 | saves 10 |

Every guest of flap, twice and rtt50 was split, and [one of shared-uplink's twelve](turns-for-writers.md#on-quiet-cores). The others went whole.
The bytes on the wire rose by 74% in flap, by half in brownout, and by a quarter to a third in three-quarters and twice.

**What stands in the way of the three missed goals**
- **At k = 2 there is no sure gain,** since the ranges overlap. The first pass now runs to its end at 9.4 s, and no other follows. In the one old run that was read, it ended early, at 4.7 s. So the job does not take as long as before, as was reckoned above.
  That shortens the split from 6.3 to 6.6 s to 5.2 to 5.5 s, and no pass can bring it under 4.5 s. Nearly all of the loss is waiting for pages. A wait took 121, 195 and 279 µs on average, and only the first of those runs met the goal. Why the waits differ so is not known.
- **At 10 ms the guest gains nothing.** The old agent went whole too on quiet cores, in three runs of four. The passes level off at 700 to 1,000 pages, and the stop then takes 53 to 65 ms: 20 ms of round trips, and 23 to 29 ms for its pages at the link's rate. Tracking costs 18 ms more.
  The fourth run was `python3 -m bench writer-rtt10`, on seed 86301: the old agent split its guest and lost 0.21 s, and the new one lost 0.068 s.
- **At 50 ms** the last pass has 4,300 to 4,600 pages, and two round trips use up the whole handover's limit. The guest loses 0.08 s in the stop, 0.10 s to tracking, and 0.16 to 0.20 s in waits for pages.
  To go whole does not cure that. A draft left the round trips out of the limit, and its guests stood for 280 ms each. They lost 0.34, 0.37 and 0.38 s on the same seeds. So the rest itself must shrink, and on both paths the link idles for about three round trips between passes.

That draft also allowed a nearly whole guest three more short passes, with no sure gain: rtt10 lost 0.072, 0.070 and 0.075 s, and three-quarters 0.081, 0.092 and 0.071 s.

**The main job is no worse, and no better.** It had the machine to itself, in hybrid mode with whole handovers. The two versions took turns, the older first. Every run held.

| seed | lost before, ms | now | job before, s | now | CPU before, s/GiB | now | cores stolen before | now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 86201 | 5.3 | 5.9 | 76.0 | 75.3 | 4.94 | 5.16 | 0.48 | 0.27 |
| 86202 | 5.4 | 5.4 | 79.0 | 80.1 | 4.85 | 5.05 | 0.15 | 0.04 |
| 86203 | 5.2 | 7.4 | 74.3 | 78.4 | 4.91 | 5.43 | 0.01 | 1.30 |
| 86207 | 5.6 | 4.8 | 75.4 | 74.4 | 5.17 | 4.94 | 0.04 | 0.01 |
| 86208 | 5.4 | 5.4 | 76.8 | 76.1 | 5.13 | 4.88 | 0.02 | 0.02 |
| 86209 | 5.1 | 5.4 | 79.8 | 76.6 | 4.94 | 5.02 | 0.03 | 0.02 |
| median | 5.3 | 5.4 | 76.4 | 76.4 | 4.94 | 5.03 | | |

Each new median lies within the old range. The first three seeds alone would have shown 5% more CPU, and the last three 4% less. In the worst run, the machine's own host took 1.3 of its cores.
One of the 372 new moves was split, and none of the 373 old ones.

## The last series
It ran on fcfe991 with [the hosts' trials](width-of-a-link.md) taken out, and with [the mended turns](turns-for-writers.md#half-at-once). Seeds 93301 to 93303 were new. Eight labs ran side by side, on four cores each, and every run held.
**The machine's own host took ten of its cores in the first round, five in the second, and one in the third.** So only the third is near to the quiet figures above, and the others show what a want of CPU does.

| case | lost, s | goal | job in the third round, s |
| --- | --- | --- | --- |
| brownout | 0.065, 0.017, 0.019 | 0.1, met | 35.5 |
| shared-uplink | 0.107, 0.064, 0.017; one guest of twelve was split | 0.1, met by the median | 32.3 |
| flap | 1.34, 0.51, 0.57 | 2, met | 90.2 |
| hung-receiver | 0.005, 0.007, 0.005 | 0.1, met | 24.3 |
| three-quarters | 2.07 and 1.12, split; 0.082 | 0.1, **met only with quiet cores** | 19.0 |
| twice | 7.6, 7.1, 3.38 | 3.4, **missed** | 15.1 |
| rtt10 | 0.42, split; 0.075, 0.093 | 0.06, **missed** | 15.4 |
| rtt50 | 0.45, 0.34, 0.44 | 0.3, **missed** | 18.0 |

These guests should all go whole. Their rates of writing differ from round to round.

| guests | k | lost, s | split |
| --- | --- | --- | --- |
| two busy and four calm ones on one host | 0.45, 0.55, 0.65 | 0.068, 0.029, 0.011 | 1, 0, 0 of 6 |
| three busy and nine calm ones on three hosts, behind two links' worth of uplink | 0.6, 0.4, 0.5 | 0.112, 0.015, 0.008 | 3, 0, 0 of 12 |
| four of 384 MiB behind one switch | 0.6, 0.65, 0.7 | 0.131, 0.253, 0.051 | 1, 2, 0 of 4 |
| one of 1.5 GiB on 2.5 Gbit/s | 0.5, 0.6, 0.7 | 0.133, 0.064, 0.112 | none |

None was split in the quiet round. A host that is short of CPU is a slower link, and the rule takes one that has been so from the start for usual. [The fitted guests](changed-blocks.md) lost about what they did before.

**The large guests** had the machine to themselves, by `./dev bench big-guest outrunner --systems hybrid`. Their first round lost five cores, and the others none.

| case | lost, s | before the rule | job, s | sent, over the data |
| --- | --- | --- | --- | --- |
| big-guest | 0.57, split; 0.131, 0.158 | 0.104 to 0.185 | 29.8, 16.3, 17.2 | 1.24, 1.18, 1.19 |
| outrunner | 1.87, 1.71, 1.63 | 1.56 to 2.0 | 56.1, 24.2, 24.4 | **2.40**, 1.77, 1.95, where the target is 2 |

## Round trips
| | what crosses the path | round trips | the least |
| --- | --- | --- | --- |
| between two passes | Ready, Again, a fetch of the stale list, that list, a fetch, the first page | 3 | 0, if passes overlapped |
| a whole handover's stop | the residue's list, a fetch, the pages, Ready, Start | 2.5 | 1.5: the pages and a ping, its pong, Start |
| a split's stop | a ping, its pong, Start | 1.5 | the same, while the path must be proved |

The count fits the blackouts. At 10 ms, 821 pages take 28 ms and the round trips 25, and the stop took 57. At 50 ms a split's stop takes 75 ms by this count, and took 80 to 87.
The passes level off at what the guest writes in their idle round trips, over 1 - k. That is 580 pages at 10 ms and 2,900 at 50. They end a pass or two short of it, at about 800 and 4,400.

[A trial](experiments/list-with-the-order.patch) sends the stale list with the order for a pass, which saves one of the three. It ran beside the plain code in the same rounds.

| case | the last pass, pages | with the trial | lost, s | with the trial |
| --- | --- | --- | --- | --- |
| rtt10 | 3,215, 775, 854 | 2,913, 567, 625 | 0.42, 0.075, 0.093 | 0.52, 0.066, 0.077 |
| rtt50 | 4,912, 4,368, 5,792 | 3,185, 3,314, 4,174 | 0.45, 0.34, 0.44 | 0.77, 0.37, 0.44 |

**It is not merged.** The rest shrinks by a quarter, but neither goal is met, and at 50 ms one more protected pass costs the guest what the smaller rest saves. It also borrows `Residue`, whose Ready does not ask the waiting copy.
At 10 ms the goal needs the source to push the residue too, which by the count saves 10 ms more. At 50 ms even the least stop leaves only 25 of its 100 ms for pages, so that guest is split in any design that proves its path.
Both cures end the rule that only the destination asks for pages, on which promise 2's clearing of dirty bits rests.

## Where the work stands
- **Met on quiet cores:** brownout, shared-uplink, flap, hung-receiver and three-quarters.
- **Missed:** twice, at 2.9 to 3.9 s against 3.4; rtt10, at 0.07 to 0.09 against 0.06; and rtt50, at 0.34 to 0.44 against 0.3.
- **No move with [an unreadable page](bugs/passes-unreadable-page.md) completes,** so a reproducer that demands that still fails. Its guest was unmovable and unharmed in three runs of four. In the fourth it had been handed over, and was reported lost with just that page missing.
- **One calm guest of 32 MiB [was split](whole-fleet.md) after a third of its first pass.** By reading, a sample counts a page as stale while its answer still waits in a lane, since it has no digest yet.
  Its copy of a disk may have left it a window that was large beside its memory. That is not shown. The cure would be to leave such pages out of a sample.
- **[Changed blocks](changed-blocks.md)** are a prototype only.

## Wrong guesses
- **That congestion is always worth waiting out.** The simulator's source that is slow for good (seed 1600) made 14 passes on a link that never changed. A hindrance that slows no pass is now awaited only for as long as the split would last. The tables above predate that. Afterwards one run of the brownout lost 0.023 s, and one of the shared uplink 0.027 s.
- **That a sweep can be judged by what it leaves over what it copied.** At k = 2 that stays at 0.63 for ever. Sweeps are now compared with each other.
- **That every first pass that leaves under 95% has gained.** One that leaves over 65% is already at the level where sweeps would stay.
- **That a rest which fits in 100 ms is brief.** The rate errs high, so a guest with k = 0.7 was split with 150 ms left. The rest must now fit twice.
- **That sweeps which have levelled off show an outrunner.** At 50 ms they level off at 9,000 pages for their round trips alone, and that run lost 0.71 s. A rest of under 16 round trips now goes by protected passes.
