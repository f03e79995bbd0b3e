# The lab's network, and faults from outside

*2027-01-04*

**The problem.** The lab judges the promises, so its links must behave like a switch, its faults
must act on real packets, and it must need no root and leave nothing behind.

## Choices
**Queues that the sender can't feel.** A packet that crosses a veth and a bridge still belongs to
its socket, so a `tbf` there would hold the sender back before its queue ever filled. That would
flatter any pacing. The lab forwards a copy of each packet and drops the original. Routing in the
switch would do the same, but needs a namespace more for each host and hides ARP; it was not built.
`test_a_full_queue_drops_without_telling_the_sender` shows the effect.

iperf3 between two racks, 2 s, single runs on the 32-core machine, in Mbit/s:

| cap | CUBIC, 1 stream | BBR, 1 stream | CUBIC, 4 streams |
| --- | --- | --- | --- |
| 100 | 96 | 96 | 96 |
| 1,000 | 933 | 939 | 947 |
| 4,000 | 3,702 | 3,744 | 3,764 |
| 10,000 | 9,523 | 7,959 | 9,520 |
| none | 17,946 | 9,065 | 20,961 |

The extra hops cost something with no cap: [one bare veth](first-probes.md) carries 26 Gbit/s. Wiring
200 hosts takes 2.1 s, a cut lands in 8 ms and a hang in 25 ms. in-flight-2000's controllers, agents
and 2,000 guests were up in 15 s.

**A hang keeps the packets.** Dropping them and letting TCP retransmit would deliver late (the
probes saw 11.7 s after a 15 s cut), or never if the sender had reset. So the lab takes the
packets aside and sends them on itself. A tap device would be the plain way, but `/dev/net/tun` is
for root alone on some machines, this one included, so it is a veth and a packet socket. Streams
count as open unless their SYN is seen after the hang begins, which needs no racy listing of sockets.

**Corruption** flips two bits that cancel in TCP's checksum, so it would pass a real network card too.

## Delay, priorities and other tenants
The first network had no delay and no other traffic, which flattered the pacer. The kernel here has no netem, `prio` or
`fq`, and the lab may not need root.

**Delay is a program.** Packets wait in the ring of a packet socket, still in batches, and go back out when they are due.
Each thread sleeps, and spins only for the last 25 µs. A socket's ordinary queue was no option, since its size is capped
for users and a late thread would lose packets. Taps need root here.

**Priority is `htb`, with a bucket of their own for marked packets.** `pfifo_fast` limits its queues in packets, so a
queue that holds 19 batches would also hold only 19 acknowledgements. Any scheduler below the `tbf` that sets the rate
has already been asked for its next packet, so a marked one would wait behind a batch: 260 µs at 2 Gbit/s. Both were argued, not built.

Single runs on the 32-core machine, with a load average of about 20. The round trip is between two Python sockets.

| cap, Mbit/s | settings | round trip, µs: median, p99 | one CUBIC stream, Mbit/s |
| --- | --- | --- | --- |
| 2,000 | none | 49, 117 | 1,871 |
| 2,000 | priorities | 64, 205 | 1,911 |
| 2,000 | 200 µs | 289, 421 | 1,867 |
| 2,000 | 200 µs, jitter 50 | 341, 436 | 1,871 |
| 2,000 | 2,000 µs | 2,234, 2,468 | 1,835 |
| 10,000 | none; priorities; 200 µs | 69, 201; 74, 230; 282, 498 | 8,689; 8,757; 9,192 |
| none | 200 µs | 325, 431 | 19,552 |

**The share comes from sockets' counters,** read at the edges of each burst. A link's counter less the cross flow's bytes
would count that flow's headers as migration, which is as much as the share to be measured. With the pacer of `d9a3d6e`,
busy-network gave 0.04 and busy-network-priority 0.02, and neither job ended within its 180 s.

**A black hole must judge segments.** A filter sees the length of a whole batch, so it would drop small segments too, and no
smaller segment size could get round it. For as long as the fault lasts, the target's link splits its batches.

## What was wrong
- **`slow` killed the link.** In storm-giants all 8 migrations resumed 20.0 to 20.7 s after the heal,
  which was just when the `slow` ended. A batch of segments that was queued before the change was
  larger than the new bucket, and blocked the queue. The lab now replaces the queue with the rate.
  A test reproduced it first.
- **Every pause counted twice.** The demo showed 5 pauses for 3 resumes: the destination logged its
  pause under the epoch of the redial. That made `at_least.pauses` too easy. Fixed in the agent.
- **The checker cried wolf on promise 3.** It took pages that flowed before the sides had agreed, in
  the same epoch, for a reused epoch. The protocol serves faults during a full map on purpose. It now
  compares agreements with each other, and still refuses any page below the newest epoch.
- **1% was about 15%.** `percent_of_migrations` drew migrations and hung their paths, and in
  in-flight-2000 each path carries up to 20: 2,151 pauses, where the switch accounts for 400. The
  scenario passed even so. The lab now takes paths until the share is hit.
