# Promise 4 on a thin link

*2027-01-05*

**The problem.** At `834f038`, 80 moves that resumed on 3 Mbit/s left guests blocked for 16 s, which was until the link was mended. With 300 moves
on 25 Mbit/s it was 12 s. Nobody knew why. [congestion.md](../docs/internals/congestion.md#storms) describes the cure.

## What crossed the link
We captured the packets on both sides of the rack's uplink, for the 80 moves. The link carries 375 kB/s, and its queue holds three packets.
Unblocking every guest needs about 470 kB, or 1.3 s of it.

| offered to the uplink, kB/s | `834f038`, the first 12 s | with the cure, the first 6 s |
| --- | --- | --- |
| urgent lanes and probes: sent once | 201 | 208 |
| the same, sent again | 305 | 110 |
| bulk: sent once, and again | 88, 199 | 0 |
| fenced lanes | 176 | 7 |
| TLS handshakes: sent once, and again | 57, 74 | 29, 14 |
| reports to the leader | 50 | 66 |
| acknowledgements, heartbeats and the rest | 68 | 50 |
| **in all** | **1,218** | **484** |

It was a congestion collapse, and it never ended. Four things fed it:

- *The ration governed only new fetches.* Each of some 300 connections resent a lost packet at least once a second, which alone exceeds the link.
  The page that a `Hello` asks for was not rationed at all. And the news of a lower ration waited behind the lost page.
- *Fenced lanes kept resending* pages that the destination would only reject, even after the source had closed them.
- *A probe cost 20 kB,* three times a resume, because it was padded for jumbo frames whatever the path. Small segments get through a full queue more often, so some moves
  switched to them, and then probed the full-sized path every 0.4 s.
- *Small packets crowd out large ones* in a queue that counts bytes. Nearly every acknowledgement crossed, and about a quarter of the pages' packets.

## The steps
Single runs of those 80 moves, on a 32-core machine at a load of 20 to 70.

| design | slowest unblock, s | pauses |
| --- | --- | --- |
| `834f038`: destinations space their fetches | 16.8 | 217 |
| padding of one segment; at most two fenced lanes resend | 12.5 | 187 |
| the source queues its answers, one on its way at a time | 4.6 | 93 |
| bulk lanes wait; only the source resets fenced lanes | 5.6 | 96 |
| both ends reset them | 3.3 | 80 |

The journal of the [pacer](congestion.md#the-storm) had argued that the destination should wait, and not the source. That was wrong. Only the source sees all of its host's
answers, so only it can put blocked guests first and add nothing while a page is being resent. Pings measure the network well enough.

With the cure, 300 moves took 1.1 s on 50 Mbit/s (5.5 s before), 1.6 and 2.5 s on 25 (3.1 s to resume in hybrid mode), and 4.7 s on 10, and 600 took 4.1 s on 25. The 80 moves took 3.3 s with three resets in
mid-recovery, and in hybrid mode resumed within 4.6 s. With eight vCPUs each, on 12 Mbit/s, they took 3.6 s.

## What went wrong on the way
- *A crowd need not look like one.* With two moves on each of 40 hosts, no host started with a ration, and guests waited 15 s. Now every resume after an outage
  does, and a healthy link ends it within some tens of milliseconds.
- *That precaution passed for congestion.* The source then took 6 s to notice a second cut, and old lanes were reset on a healthy link, so their stale frames were never counted.
  Two tests caught these. Both steps now wait for a real loss.
- *One ration for the whole host* made a move on a healthy path wait for a neighbour's bad port: it stalled for up to 26 s in 15, summed over two vCPUs, against 2.
  Now only troubled paths share it.
- *Needless retransmissions passed for losses.* On real machines, a host that stalled for 100 ms was rationed for 1.7 s. Duplicates that the receiver reports are now
  subtracted. That has not been measured there again.
- *A hybrid storm at a load of 144* called off seven moves, because handshakes that lacked CPU passed for a black hole. Giving the full-sized connection
  another second made a real black hole get the wrong diagnosis, so that was taken back. The cure came later: such a move goes back as soon as one full-sized probe is proved.

## What is left
At 1.5 Mbit/s, or 19 kbit/s for each move, the slowest guest still waits 10.5 to 12.3 s. Pings then go unanswered for seconds, and the probes that follow add handshakes to the load.
Reports and heartbeats take nearly half of that link. The next steps would be one connection for all the moves between two hosts, and reports that carry only changes.

## The figures that 0.4 published
The last row covers three runs, and the other ranges a dozen or more. The single figures are single runs on a busy machine.

| moves | uplink, Mbit/s | kbit/s for each | seconds until the last guest ran again |
| --- | --- | --- | --- |
| 300 | 50 (`storm-thin-uplink.json`) | 167 | 1.1 |
| 300 | 25 | 83 | 1.6 and 2.5 |
| 40, two on each host | 3 (`storm-thin-wide.json`) | 75 | 3.5 to 5.8 |
| 600 | 25 | 42 | 4.1 |
| 80 | 3 (`storm-thinnest.json`) | 38 | 2.9 to 3.5 |
| 300 | 10 | 33 | 4.7 |
| 80 | 1.5 (`storm-too-thin.json`) | 19 | **9 to 11,** and a pre-copy resumed as late |
