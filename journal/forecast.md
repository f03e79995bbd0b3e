# Forecasting a whole weekend

*2027-01-04* Every frame, and the real leader, were only argued; the rows of the table were built.

**The problem.** `ferry plan` ran the real planner, but a migration was a fluid with guessed constants: a
resume took 1 s, and a guest was blocked for 25% of its split, as in the first working version. Today's
guests are blocked for under 8%. It had no hybrid mode, and had never been compared with the lab.

All on [weekend.json](../deploy/inventories/weekend.json), on a busy machine:

| | CPU, s | hours | stall, s | guest-hours split | dearest resume, bytes |
| --- | --- | --- | --- | --- | --- |
| a fluid (3d6c364) | 10 | 6.3 | 25 | 1,109 | not known |
| the same, given the new constants | | 5.7 | 6.9 | 1,004 | not known |
| the cores, with every page and heartbeat (`exact`) | 4,890 | 5.7 | 6.85 | 997 | 156 |
| the cores, with large pages and every heartbeat | 140 | 5.7 | 6.9 | 997 | 152 |
| the cores, with large pages, asleep when calm (chosen) | 18 | 5.7 | 6.85 | 997 | 152 |

Every frame was never an option: there would be 40 billion. In all three rows with cores an image travels as
16 ranges, which the protocol already allows for zeros, and the links charge for them as for data. So nothing
in `src/core/migration` changed or knows that it is simulated.

**Why the cores, if the fluid gets the same means?** It does so only when told the answers. Now a change to
the silence limit, the redial or the handover shows in the forecast by itself, a short cut is ridden out
where a long one pauses, and a cut in the handover costs what it really would. With a core for each cell it
is quicker than the fluid was; on two cores it takes the same ten seconds.

**True pages** cost the page maps: several of up to 16 MiB for each move, 38 GiB at the peak. Two thirds of
that run's time was the kernel's. They bought four bytes of a resume, so they are an option, kept to check
the shortcuts.

**The real leader** was not tried. 6,000 hosts reporting every second for six hours is over 100 million
reports, and it does not let time be skipped: a gap of over a second tells it that it was frozen.

**Stall.** On the main job's fleet with no faults, the fluid forecast 0.68 s a guest, where the lab measures
0.20; it is now 0.19, by a fit. The formula and its tests are in [planning.md](../docs/guides/planning.md).

**Wrong guesses.**
- We expected pages to be the cost, and heartbeats to be cheap enough to keep. With large pages, heartbeats
  were seven eighths of the time. Now the cores' clock stands still while only they would pass, and runs from
  each cut until 6 s after its heal.
- We expected the protocol to move the weekend's figures. The constants did: about 50 pauses in 42,000 moves
  can't shift a mean.
- Reboots were first drawn from the same generator as moves, so two variants of a job met different faults
  and could not be compared. They now have their own.

## Back to a fluid

*2027-01-05*

**The problem.** Running the two state machines took stand-ins for their agents, their network and their memory, and a clock that could
skip. Every change to the protocol or the pacer had to be made there too. What it bought was the time and the bytes of a resume, which the lab
measures better. The table above had already shown that a fluid gets the same means. So a move is a fluid again, 470 lines shorter,
and the leader stays real.

Each cell is the old forecast (`1594943`), the fluid's, and the lab's. Uneven-drain was run once for this entry, and big-guest twice at `1594943`; the
rest are the kept runs.

| | job, s | split, s | stall, s |
| --- | --- | --- | --- |
| main-job, post-copy | 81.0, 73.1, **77.1** | 3.38, 3.11, **3.03** | 1.55, 1.24, **0.80** |
| main-job, hybrid | 77.5, 74.0, **98.2** | 0.075, 0.017, **0.014** | 0.061, 0.0065, **0.0096** |
| drain-rack | 70.6, 70.4, **77.1** | 5.37, 5.40, **5.58** | 2.1, 2.1, **1.36** |
| one-guest-8gib | 7.75, 7.74, **7.61** | 7.33, 7.31, **7.27** | 6.77, 6.76, **6.58** |
| long-cut | 69.4, 69.4, **69.9** | 69.2, 69.2, **69.7** | 68.5, 68.6, **69.1** |
| uneven-drain, post-copy | 18.4, 18.4, **20.2** | 2.29, 2.29, **2.46** | 0.113, 0.114, **0.158** |
| uneven-drain, hybrid | 19.0, 18.9, **20.8** | 0.030, 0.017, **0.005** | 0.0054, 0.0042, **0.0028** |
| one-writer, hybrid | 2.49, 2.47, **2.93** | 0.030, 0.017, **0.016** | 0.017, 0.011, **0.010** |
| big-guest, hybrid | 13.2, 13.1, **14.2** | 0.030, 0.048, **0.06** | 0.024, 0.045, **0.056** |

The fluid's 15 ms for a hybrid move's last sync was fitted to main-job and one-writer, so those two splits test nothing. Our first fluid had
no such time, and was seven times too low there. The fluid also charges a hybrid blackout 1 ms for each GiB, as a dry run does and the old
model did not. That is closer on big-guest, and raises the weekend's hybrid stall from 0.044 to 0.25 s a guest.

**Speed.** We expected the protocol to be the cost, and it was between a sixth and a third. The rest is the leader, which planned 3.4 times for each
move, mostly in answer to its own orders. On one cell of the weekend:

| when the leader may plan again | CPU, s, at three widths | hours, against the first row |
| --- | --- | --- |
| whenever it asks to | 4.3, 3.5, 6.0 | |
| after 1% of a patch's time, if it has just released a move | 2.7, 1.8, 4.4 | up to 1.2% more |
| **the same, whenever a move is under way** (chosen) | 1.9, 1.7, 2.5 | up to 3% more |
| after 2%, and idle polls as rare | 1.4, 1.4, 3.5 | up to 3.7% more |

The whole weekend in pure post-copy, once each on a machine that was very busy:

| | `1594943` | the fluid | and the new leader, planning less eagerly |
| --- | --- | --- | --- |
| no canary and no ceiling | 74 s of CPU; 5 h 40 min | 62 s; 5 h 40 min | 48 s; 5 h 42 min |
| a canary, and 300 hosts down | 67 s; 18 h 47 min | 44 s; 18 h 47 min | 36 s; 21 h 9 min |

The last roll is longer mostly because the new leader widens a roll only as its hosts prove the patch.

**The defaults.** An inventory used to have no canary and no ceiling unless it said so, so the example answered 5.7 hours for a roll that nobody would
get. It now shares the controller's defaults, and passes its window to the leader, which answers 37 hours.

## Stall by size
The model has stall grow in step with a guest's size. [One zipf guest](experiments/stall-by-size.py) on 4 Gbit/s, once each
([report](../docs/reports/scale/stall-by-size.csv)); the machine was busy, and a post-copy fault took 570 to 890 µs:

| GiB | post-copy: faults | split, s | stall, s | hybrid: faults | split, s | stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2,281 | 3.5 | 1.02 | 58 | 0.015 | 0.008 |
| 4 | 10,598 | 13.1 | 3.31 | 165 | 0.037 | 0.015 |
| 16 | 42,937 | 49.5 | 12.3 | 672 | 0.166 | 0.050 |

## Cells that share a budget
A listed fleet of 6,000 hosts with labels and a budget took 5.5 minutes, and the aim was one. **The changes here missed it:** after 75 s, a third to two thirds of the guests had moved.
Such cells keep in step, so mostly only one works at a time, and each move costs two plans: one to find that it needs a place, and one to use the place. Planning was 91% of the profile.

| change | what we saw, on a very busy machine |
| --- | --- |
| Most plans only start moves, and lay out no guest of a waiting host. A full one follows a change to a host, or a tenth of a patch's time | such a plan takes 1.9 ms, where a full one takes 6 |
| Calls that can wait come at the same moments in all large cells, so they run side by side. While no claim is refused, a step lasts 4% of a move | threads other than the first did 47% of the work, up from 8%. We did not time the two apart |
| Small cells keep to those moments too (not kept) | a roll of six hosts was forecast 2% longer, as each soak's end was seen late |
| Full plans are made only at those moments ([not kept](experiments/forecast-waves-in-slots.patch)) | in one quiet run of each budget, 50% and 72% of the guests had moved after 65 s, against 36% and 68% after 75 s. That is no minute either, and it has run to the end only with two cells |

Our first form of that last change held a canary for four hours. Only a full plan sends guests to a canary, and the plan that got the places was a short one, which dropped them.

The weekend's forecasts are up to 2% longer than at `dcd9738`, though the planner has changed too. What is left is about 7,000 short plans for each cell, each of which still examines all 500 hosts.
A leader that looked only at the hosts that have changed would cure that, and would help real controllers too.

## Shares of a budget
The aim is 30 s for 6,000 hosts. **It is met without a budget, and missed with one.**

Without a budget, the canary's cell ran alone to its very end before the others began, so the 22 s were two cells' time in a row. It now runs alone only until the canary has passed. That changes no forecast.

With a budget, a large roll's cells now [hold shares](../src/core/forecast/budget_shares.h) of the places for a whole step. A cell keeps a place until another waits for it, so most moves cost one plan and no claim.
A step lasts half the time for which the tightest budget's places would lie idle anyway, and at most 4% of a patch's time. Where a budget sets the pace, steps are as short as before, so that case stays slow.
A host may wait for part of a step before its first move, so we expected forecasts about 1% longer.

`bench.control_plane.plan --seed 5` on 32 cores, once each. The two slow forecasts of the first row ran beside builds, and then beside the others, so those two times are too long by an unknown amount.

| seconds; CPU seconds; hours forecast | no budget | `one` | `each-service` |
| --- | --- | --- | --- |
| before | 33; 179; 41.72 | 149; 374; 41.72 | 190; 424; 41.78 |
| the canary's cell runs beside the others | 20; 175; 41.72 | | |
| shares | 25; 179; 41.72 | 60; 297; 41.73 | 49; 293; 41.83 |

Shares change nothing without a budget, so the 20 and 25 s show the noise. With one, about five cores are at work on average, of the twelve that the cells could use. We have no profile of that; the suspect is that each step waits for its slowest cell.

Small fleets differ more. We drew 33 at random, of two or three cells with up to 100 hosts, and budgets from none to a single place. All fitted, and none exceeded a budget that covered every guest.
Those with a budget were forecast from 2.9% shorter to 2.0% longer than by the code before, and those without from 3.0% shorter to 0.2% longer. That code also had an older dispatch, so the figures are not the shares' alone.

| only argued | why not |
| --- | --- |
| Cells run freely, and book places in one ledger | The forecast would depend on the threads' timing. |
| Each cell takes any place that was free at the step's start | A budget could be exceeded, so a forecast could be too short. |
| Steps of one slot, which is 27 s | Nearly every step has one cell's full plan of 6 ms, and 5,000 of those are 30 s by themselves. |
| A leader that looks only at hosts that have changed | It would help real controllers too, but touches every rule of the planner. |

Small cells and evacuations still settle the real leader's claims.

## Whole handovers
A hybrid move goes whole if what its passes leave can be sent within `whole_handover_ms` at its present speed. The model leaves out the two round trips and a real VM's device state, which a source also counts.
The weekend's guests were split for 2.84 guest-hours, and now for none. Their stall hardly changed, from 0.245 to 0.241 s, since nearly all of it is the blackout of 1 ms for each GiB.
