# Turns for busy guests
*2027-01-10*

**The problem.** A guest goes whole only if its move outruns its writes. Four guests that each write 45% of a link lost 5 to 5.7 s when they shared one link's worth of uplink, and 0.014 s one at a time.
On a sound uplink of 1.2 links they lost 0.6 s. A host's own moves [already took turns](../src/core/transport/turns.h), but no host sees another's.
Guests that outrun their links are split for half of their moves, so one reboot of a switch could freeze a whole rack of them.

The thresholds are reasoned. Later sections have [the first runs](#what-the-first-runs-showed), [those on quiet cores](#on-quiet-cores), and [the cure](#half-at-once) of what those found.

## The design
**One rule for every link.** A move needs twice what its guest writes, but no more than it would get alone. Moves may share a link while each keeps four fifths of its need. So there is no class of heavy writers: ten guests at 10% are held to it too.
It decides both whether a move starts, and which of those under way yield.

**The leader learns a rate of writing from the move itself,** once a quarter of the first pass is done. At a sixteenth, a guest at 45% has spoiled under one of the source's samples.
It keeps the highest report, since the mean falls as slow passes saturate, and stores it with the guest for its next move.

**An uplink is narrow** if its moves together send so little that the rule is broken. Slow hosts look the same, so the turns are also the test: if the total then falls by a quarter, in two trials, the guess is dropped for five minutes.

**Of a switch's guests that must be split, half may be at once.**

| choice | verdict |
| --- | --- |
| decide only as moves start | argued: a guest's first move has no rate, and that is most moves |
| abort the moves that are too many | argued: it throws their copies away, and the cold pages among those stay good |
| cap their bandwidth | argued: the source would take the low rate for usual, and split its guest |
| the order's `wait` | argued: it is recorded, so moves would stand still while a cell has no leader, and a held move still fills its link |
| an order that lapses in 5 s, and sending only in the host's openings | chosen |
| one split at a time behind a switch | argued: a rack of 40 such hosts could take twenty times as long, and the sum of their risks would be the same |
| half at a time | chosen, for [a few waves](#half-at-once) in place of one |

## What it should cost
- A move that yields still sends for a fifth of the time, for promise 4. So with four moves the one whose turn it is gets 85% of the uplink.
- Behind slow hosts, the two trials idle part of a rack for about 12 s in every five minutes.
- A guest that outruns its link many times over may be handed over before a quarter of its first pass, and so before the leader knows of it.

## What the same knowledge allows
Neither of these is measured yet.

- **A source sends to further destinations** if a calm guest's pre-copy runs at under 60% of the rate of the source's last four moves. Before, that took a move that was five times too slow.
  Each move counts for at least a third of the link, in case the source itself has slowed. A source that has completed no move has nothing to compare with, and sends one.
- **An unknown uplink's moves double** until it has first been full, if all jobs are hybrid. Sixteen then take three steps, and not fourteen. The count goes by steady rates, since one move's peak is inflated by bursts. Post-copy keeps the steps of one, since each move too many there stalls a guest.

## What the first runs showed
All were on a machine with six to ten times more work than cores.

- **Three guests at k = 0.4, behind one link's worth of uplink,** ended one after the other, at 12, 20 and 28 s. With a limit of 1 s, all went whole in eleven runs of eleven.
- **Four at k = 0.45** lost 0.137 s each, and the job took 52 s. Two went at once at first, and both were split. The likely cause is that a slow pass understates a rate of writing.
- **Guests at k = 0.4, 0.9 and 2** lost 0.02, 0.24 and 1.65 s in a job of 36 s. Under a leader of 0.4, which gives no turns, they lost 0.02, 2.5 and 8.1 s in 31 s. With the leader killed after 12 s, every move ended by itself.
- **Turns can cost a job much.** In `flap`, two of four guests were held until the others had ended, and the job took 117 s. It took 82 s before there were turns, on a machine as busy.

Two faults were found:
- **A guest awaited its split behind a slow source,** by the simulator's grey seed 50. Turns went by what a link claims, and splits by what it had shown. So the second move did not yield, and its held passes took half of the link from the guest that was split. Both now go by the claim.
- **A busy guest would have yielded to a copy of local disks,** for hours. That was found by reading. Such a copy now has no place in the queue.

## On quiet cores
[These runs](when-to-hand-over.md#on-quiet-cores) had both the turns and the new rule for a handover, so they do not show the gain of either alone.

- **Four guests at k = 0.45** lost 0.060, 0.011 and 0.011 s each, against 4.7 to 6.3 s under 3ba5b251. The job took 31 to 33 s, against 28 to 30 s. In every run the moves ended one after the other, 5 to 7 s apart.
- **One of those twelve guests was split,** for 0.3 s, and lost 0.21 s. It was stopped after four further passes, where the others made nine to thirteen. Its last pass had 1,650 pages, but 2,802 were left at the stop, and they came late. Why its passes ended so soon was not found.
- **In `flap`** the job took 72 s, and not the 117 s of the busy machine. But **more than half of its guests were split at once:** two, four and three of the four, in the three runs, each for about 0.6 s.
  They write 0.95 of what their links claim, and a guest awaits its split from 0.9 on. The likely cause, which was not shown, is that a rate which is learnt from a pass understates the writes. No outage fell there, since the flaps had ended nine seconds before.

## Half at once
That guess was right: the guests wrote 119 MB/s, and their sources reported 41 to 43. [The bug's file](bugs/passes-outrunners-are-split-at-once.md) has the three causes.

| choice | verdict |
| --- | --- |
| only lower the threshold | argued: after outages the rate was a third of the truth, and a longer one makes it smaller still |
| every split asks its leader first | argued: it needs no estimate, but each split would wait for a leader, and the orders would change |
| divide by the good copies, and take a second mean that leaves out the times in which the move stood | chosen: 103 to 117 MB/s were reported, and a modelled guest's rate is right within 5% through outages of 60 s |

**The truer rates showed two more faults.** An uplink passed for narrow, so that even the moves whose turn it was had to yield. Both were then reproduced under fake time.

- A move that awaits its split rests between passes, and that counted as a shortfall of the uplink.
- So did the first second of an outage, before the leader had heard of it. A lower rate now counts only once more pages have crossed, with no gap.

The runs are [the last series](when-to-hand-over.md#the-last-series), from its most disturbed round to its quietest. Each case has four guests behind one switch.

| case | most split at once | lost, s | job, s |
| --- | --- | --- | --- |
| flap, before | 2, 4, 3 | 0.38, 0.32, 0.32 | 72 |
| flap | 1, 1, 2 | 1.34, 0.51, 0.57 | 119, 90, 90 |
| 192 MiB at k = 1.3, 0.9 and 1.6; down for 6 s in every 9 | 1, 1, 2 | 0.95, 0.18, 0.54 | 68, 50, 51 |
| 384 MiB at k = 0.85, 0.9 and 1; no fault | 1, 1, 2 | 0.63, 0.39, 0.30 | 62, 50, 24 |

Five more such runs, on a machine with four times more work than cores, never had two split at once.

**The promise costs `flap`'s job 18 s.** Half is counted among the moves that are still under way, so four guests go as two, one and one, and each needs a few passes after its hold. Its guests also lost more than before, which may be the disturbed machine's doing. That was not told apart.

**What the rule still can't see**
- A guest that is split though it writes under 0.8 of what its links claim, as on a long path, or on a link that one move can't fill.
- One that writes some thirty times as fast as its link, by arithmetic. It is handed over before a quarter of its first pass.
- A move that has not heard its leader for 5 s goes on, as promised. So just after a switch's reboot only the source's own wait for calm holds it, until the next order.
- A rate rests on as few as 512 samples, and the leader keeps the highest. A guest at k = 0.7 may therefore be held too, which costs only time.
