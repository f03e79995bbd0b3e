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
