# transport-rare-loss-makes-a-link-lossy: one needless retransmission had a sound link treated as lossy

**Fixed.**

**Found by.** A trace of the pacer's rounds on 100 Gbit/s.

**How it showed.** The switch dropped nothing, yet lanes used BBR for 85% of three moves. BBR paces by timers, which cost CPU, and the pacer then tolerates a queue of 2 ms.

**Cause.** Any loss with no queue to explain it made the link lossy for 3 s. On a fast link TCP sends a packet again more often than that, since packets are reordered.

**Fix.** A loss counts only if losses come within 1,000 segments of each other, or if Reno's window could not carry the rate between them. By itself a first draft of this took an idle guest's first pass from 38 to 39 Gbit/s, and its CPU from 1.88 to 1.76 s/GiB, on 12 shared Zen 5 cores.

**Test.** `rare_loss_makes_a_link_lossy` drops one packet a second. Before the fix, lanes used BBR at 41 of its 64 looks. `OnlyLossesThatWouldSlowRenoMakeALinkLossy` pins the rule.

**Cost.** None was seen. A move's first loss still counts if it comes within its first 1.4 MB.
