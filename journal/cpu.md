# What a move costs in CPU

**The problem.** A draining host still serves tenants, and the agents burnt 8.2 CPU seconds a GiB in the main
job, and about 30 on slow links. A profile put more than half in the two urgent threads, which polled for as long as
a guest was split. Most of the rest was wake-ups: one for each paced packet, and two for each time stamp.

## Polling
Five zipf guests of 1 GiB leave three hosts on 4 Gbit/s. Medians of three runs on 32 quiet cores, with the old pacer.
The first row is d9a3d6e's behaviour; the others also have the batching below.

| the urgent thread | stall, s | mean fault, µs | CPU, s/GiB |
| --- | --- | --- | --- |
| polls while faults are under 10 ms apart | 0.200 | 237 | 8.2 |
| never polls | 0.262 | 370 | 4.0 |
| polls only while a vCPU waits | 0.240 | 338 | 3.9 |
| that, and moves to the waiting vCPU's core | 0.292 | 408 | 4.2 |
| that, and naps for 150 µs at a time to keep its core awake | 0.270 | 386 | 4.4 |
| the same with naps of 60 µs | 0.290 | 419 | 5.0 |
| never polls, and shares the bulk thread's core, with a short slice | 0.369 | 545 | 4.0 |
| polls while a vCPU waits, and while faults are under 1.5 ms apart | 0.213 | 275 | 4.9 |

Only the source can't know that a fault is coming, and its wake-up is the dear one. Polling through a gap buys one fault the
same time whatever the gap, so short gaps are the bargain, and we first chose the last row, with 2.5 ms (d8a21c4). But the main job's guests fault
less often. In one run of each, it cut CPU from 7.8 to 5.9 s a GiB, and raised calm stall from 0.193 to 0.248 s.

Stall is the leading number, so the default is 10 ms again on links of 4 Gbit/s and more, and shorter in proportion on slower ones, where
polling costs the most for each GiB. `--poll-gap-us` and `--cpu-budget` let an operator choose otherwise.
**A third of the CPU with the same stall was not to be had:** even with no polling the figure is 4.

**Wrong guesses.** That short naps would keep a core as quick to wake as polling does, for a twentieth of the cost: in this
nested VM each timer is itself dear, and faults got slower. That a core which is awake anyway, the vCPU's or the bulk thread's,
would be a free place to wait: moving there, or waiting behind bulk, cost more than the wake-up. The losers are
[a patch](experiments/page-path/polling.patch), switched by environment variables.

## Bulk
- A bulk lane's reader sets `SO_RCVLOWAT` to the rest of the frame, so it wakes twice a frame and not for each packet.
- While the kernel has more than 400 µs of paced bytes to send, the source's thread sleeps for half of that, up to 2 ms,
  and then takes the fetches and time stamps together. It sleeps only on time that is covered, so the link never idles.
- A lane borrows its buffers from its thread, and an idle one has none. It used to keep 0.75 MiB or more.
- Lanes are dialled for the link's speed, and not only for the guest's size.

## The budget
Every busy thread pays its CPU time into one token bucket, but only bulk lanes and reservation wait on it, and polling stops
before either does. A cgroup's `cpu.max` would have throttled faults with the rest. A bulk thread sleeps for at most fifty times
what it worked, so heartbeats go on even when faults alone overdraw the budget.

## Huge mappings
Post-copy maps a guest in small pages, and so does dirty tracking; it stayed so for good. The guest's process now calls
`MADV_COLLAPSE` once no userfaultfd has its image. `MADV_DONTNEED` on each 2 MiB works too, but only from Linux 6.14, which frees empty page
tables. A vCPU that meets a page being joined sleeps for a moment, which a test took for a wait for a page in 9 runs of 120; it is now
counted as lost work.
