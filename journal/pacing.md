# Keeping the network's queues empty

*2027-01-04*

**The problem.** The links have one queue and no priorities, so a fault waits behind any bulk in it.
With three migrations on a 5 Gbit/s uplink and pacing all but off, a fault's median was 1,955 µs;
over an idle link it is about 140. Nobody may type in the capacity, and migrations on different hosts
can't talk to each other.

Figures are medians of three runs on a quiet machine unless marked *busy*, which are single runs at a
load of 10 to 100. [The prototype](experiments/page-path/README.md) has the variants.

**1. A window that follows delay** (commit 9ddc473, the first version). The destination shrank its
window when the source's TCP round trip rose. It filled the link, but an answer left as one burst of up
to 256 KiB, half a millisecond at 4 Gbit/s. The median fault took 480 to 580 µs (*busy*), and 1 GiB
took 1.66 s on 10 Gbit/s, as a window small enough to keep the queue short couldn't cover a late thread.

**2. A rate, spread by the kernel** (`SO_MAX_PACING_RATE`), with a window of 3 ms to cover late threads.
The two jobs are then apart: the backlog waits in the sender's socket, where no fault passes.

| three migrations, one uplink | split, s | stall, s | fault p50 / p99, µs |
| --- | --- | --- | --- |
| pacing all but off | 2.68 | 0.68 | 1,955 / 3,722 |
| paced | 2.73 | 0.25 | 393 / 1,704 |

**What went wrong with it, in order.**
- *A busy host looks like a queue.* TCP's round trip is a mean, and late acknowledgements raise it. At
  a load of 74 the rate sank to a sixth of a 10 Gbit/s link: 5.1 s for 1 GiB. Now a short queue can
  push the rate only 10% below what the link has carried; only one above 0.7 ms lowers that floor; and
  sitting on the floor starts a probe. At a load of 67 it then took 1.09 s.
- *We blamed the receive window* for the late acknowledgements, and clamped it below the buffer's
  size. No gain: 0.94 s either way.
- *Changing the number of lanes upsets the rate.* With the threshold just under a 4 Gbit/s link's
  rate, 512 MiB took 1.36 s instead of 1.18. Lanes are now added late, and dropped only at a back-off.
- *Latecomers.* With 200 flows on 500 Mbit/s, those that began behind a full queue took it for the
  path's length and never slowed. The rest sat at the least rate until those had finished, and then
  climbed too slowly: 1.47 times the link's bound (*busy*). In `in-flight-2000` this, with polling
  that ate the spare cores, caused 85 false pauses. Loss now counts as a queue, and slow flows climb by
  time and not by round: 1.18 (*busy*).

| tried, one zipf guest on 4 Gbit/s, polling | split, s | stall, s |
| --- | --- | --- |
| tolerate 80 µs of queue, grow from 0.2% a round | 2.37 | 0.113 |
| tolerate 130 µs | 2.32 | 0.127 |
| tolerate 50 µs | 2.55 | 0.137 |
| 80 µs, grow from 0.1% (chosen) | 2.34 | 0.103 |

Too little tolerance loses twice: the guest is split for longer, and so faults more.

**Since then** this pacer has been [replaced](seeing-queues.md) by one with a second signal.

**Later: guests that are mostly zeros.** The window counted pages and the pacer bytes, so a 1 GiB guest
that was 99.5% zeros took 4.5 to 5.9 s, twice as long as a full one; and at 90%, one hiccup could sink the
rate, since little had been "achieved" (14 s, twice). The window now stretches over zeros, and a round can
no more than halve the rate. Both then took about 0.35 s (all *busy*).
