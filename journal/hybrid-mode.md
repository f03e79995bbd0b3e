# Hybrid mode

*2027-01-04*

**The problem.** A guest is exposed for as long as it is split. Copying first shortens that, but the
destination must learn which copies are stale, and that list grows with the guest.

| when the list travels | blackout | a cut just after the commit |
| --- | --- | --- |
| before the start, as in QEMU | grows with the dirty set | the guest runs nowhere until it heals |
| after the start: copies are *good* unless listed | constant | a stale copy can be read: wrong |
| after the start: copies are *unusable* until reviewed (chosen) | constant | the guest runs, and faults as in post-copy |

Only the last keeps both the blackout and the promises, so only it was built. It also needed little
that was new: a review is one more kind of fetch, and its pages pass the same gate.

**Clearing dirty bits.** Clearing them all at the start would resend every page written before its
copy was made. Clearing at each read is wrong: after a cut a page may be read twice, and the destination
keep the first copy. So a page's bit is cleared once, before its first read, and that is recorded.

**When to stop.** One pass, idle pages first. With a link of r pages a second and a guest that writes w
at random, copying gains less as the clean share grows. Stopping when the gain falls to a half costs 1.19
times post-copy's time at w = r, by arithmetic; never stopping costs 1.37. So the pass ends after three
samples in a row in which the guest undid more than half of what was copied.

Medians of three runs, from [the prototype](experiments/page-path/README.md):

| | whole move, s | split, s | stall, s |
| --- | --- | --- | --- |
| zipf, 4 Gbit/s, post-copy | 2.37 | 2.37 | 0.113 |
| the same, hybrid | 2.41 | 0.008 | 0.001 |
| writing flat out, 10 Gbit/s, post-copy | 1.09 | 1.09 | 1.03 |
| the same, hybrid | 1.21 | 0.65 | 0.61 |

[performance.md](../docs/performance.md) has both modes on the main job.

**The trade.** Hybrid mode sends some pages twice, holds room on two hosts while the guest still loads the
source, and needs dirty tracking, which is free in the model but slows a real guest.

**Wrong guess.** We overwrote a provisional copy without first dropping its bit. That was safe only because a
clean page is overwritten with the same bytes, and the simulator rightly objected. It is in
[bugs-found.md](bugs-found.md).
