# Running the real protocol for a whole weekend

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
