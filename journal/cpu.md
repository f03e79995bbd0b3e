# What a move costs in CPU

*2027-01-04*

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

## Where the seconds go
The work above hardly changed the main job's figure, so we began again with a profile (`perf`, 3,000 samples a second). One guest of the main
job's commonest kind moves at a time. Each column is one run at 834f038, on a shared machine; the slow one had no spare core, so it hardly polled.

| s for each GiB, both agents | 4 Gbit/s | 500 Mbit/s |
| --- | --- | --- |
| urgent threads (about 0.2 of the first figure is work, and the rest is polling) | 3.9 | 1.8 |
| bulk threads | 1.9 | 5.9 |
| of that: TCP and the lab's switch, in soft interrupts | 0.5 | 1.3 |
| of that: copies | 0.35 | 0.4 |
| of that: the cipher | 0.16 | 0.2 |
| of that: mapping the pages for the guest | 0.15 | 0.2 |
| clearing memory that the VM had never touched (about 0.1 otherwise) | 1.8 | 3.0 |
| all other threads | 0.1 | 0.3 |

So a fast link's cost is polling, and a slow link's is the number of fetches. No item of a fast link's bulk is large. Our own TLS record layer would
save four copies and OpenSSL's overhead, about 13% of the bulk threads' time, which is not worth owning cryptographic code.

## Can a fault be as quick without polling?
No way that we found. A sleeping thread is slow because its core must be woken, but a packet's interrupt has just woken one core anyway.
So we kept the urgent thread on that core (`SO_INCOMING_CPU`). One run of each, two guests, on 32 quiet cores:

| the urgent thread | a fault's wait, median / mean, µs | CPU, s/GiB |
| --- | --- | --- |
| polls (kept) | 176 / 253 | 7.5 |
| sleeps, with a short slice | 247 / 385 | 3.3 |
| that, on its packets' core | 258 / 316 | 3.5 |
| on its packets' core, in real-time class | 274 / 366 | 3.7 |
| on its packets' core, and polls | 279 / 419 | 5.9 |

In the main job without its outages, on a contended machine, following cut CPU from 8.0 to 4.5 and raised stall from 0.28 to 0.34 s or more.
**The wrong guess** was that the wake-up is the whole cost. On an idle machine the scheduler already chose that core nine times in ten, and
every step was slower there (a page's install took 31 to 38 µs, against 23), probably because each switch between processes cools the caches.

Runs differ by more than most ideas do, so the next trial changed the way of waiting every 40 ms within one run, which gave each about 1,000
faults under the same noise. That machine was slower.

| median / mean, µs | | | |
| --- | --- | --- | --- |
| both agents poll (kept) | 280 / 404 | a long slice for bulk and a short one for faults | 265 / 381 |
| only the destination polls | 344 / 467 | bulk in the idle class | 263 / 404 |
| only the source polls | 412 / 582 | the poller in the idle class | 271 / 391 |
| neither polls | 439 / 589 | polling without yielding | 262 / 440 |
| | | waking the vCPU before its page is installed | 267 / 413 |

Nothing on the right differs from the first row by more than the noise. **So the target of 3 s with no more stall stays missed.** An operator who wants the CPU more
than the stall sets `--poll-gap-us 0`. The cost falls in proportion to the link's speed, since it is two cores for as long as the guest is split.
Both trials are [patches](experiments/page-path/README.md).

## Slow links
At 500 Mbit/s the window held 3 ms, so a fetch was 11 pages, and each cost about 250 µs of CPU whatever its size. The window of a settled pacer now holds up to 16 ms.
Runs side by side on a busy machine, two of each:

| 500 Mbit/s | CPU, s/GiB | median fault, µs |
| --- | --- | --- |
| fetches of 11 pages | 7.6, 11.8 | 270, 350 |
| fetches of 60 pages | 5.9, 8.6 | 334, 421 |

Faults got slower, probably because the pacer sees the queue less often. At 2 Gbit/s the larger window saved nothing and made moves 1 to 8% longer. So
the window is raised only to 640 KiB, which gives fetches of 40 pages and leaves links of 2 Gbit/s and more as they were.
In that form (8b78827), one-guest-500m cost 4.8 and 7.1 s a GiB, beside 7.6 and 8.5 s for 834f038, on a busy machine.
A unit test then showed that the pacer had relied on the short window to tell a host's stall from a full link, so it now has a second sign.

A crowd's moves, at 13 Mbit/s each, keep their small fetches. With 30 of them and no polling, a window of 160 ms cut CPU only from 31 to 24 s a GiB, and doubled
the median fault. Their cost is in paced packets of two segments, and in some 40,000 faults for each GiB.

## Bulk
- A bulk lane's reader sets `SO_RCVLOWAT` to the rest of the frame, so it wakes twice a frame and not for each packet.
- While the kernel has more than 400 µs of paced bytes to send, the source's thread sleeps for half of that, up to 2 ms,
  and then takes the fetches and time stamps together. It sleeps only on time that is covered, so the link never idles.
- A lane borrows its buffers from its thread, and an idle one has none. It used to keep 0.75 MiB or more.
- A frame's head and its scattered pages share TLS records, where each had its own.
- A migration has one alarm, where each fault used to leave two timers that rang for nothing. Putting that one off when the answer comes lost:
  the system call raised the median fault from 111 to 120 µs, taking turns within the same runs.
- The agent's heaps grow 16 MiB at a time. Growing one takes the process's mapping lock, and so waited for every thread that was reserving memory:
  a large guest's handshakes took 0.7 s and its first 96 MiB 0.8 s, and now they take 0.14 s and under 0.3 s.
- Lanes are dialled for the link's speed, and not only for the guest's size.

## Memory
`./dev bench` divides what the agents grow by during a job by the most migrations that each had at once. One run of each:

| | MiB for each migration |
| --- | --- |
| ten small moves at once on each host | 0.25 |
| one move of 512 MiB on 500 Mbit/s | 1.6 |
| the main job's guests in hybrid mode, mostly one move at a time | 8.7 |
| one move of 16 GiB on eight lanes, with its page maps | 17 |

A further migration costs little. Probably most of the larger figures is the buffers that each of the eight bulk threads keeps once it has carried a lane, whatever the
number of migrations. One pool for all threads would save that, but would pass each buffer between cores' caches, and was not tried.

## The budget
Every busy thread pays its CPU time into one token bucket, but only bulk lanes and reservation wait on it, and polling stops
before either does. A cgroup's `cpu.max` would have throttled faults with the rest. A bulk thread sleeps for at most fifty times
what it worked, and for at most 0.1 s, so heartbeats go on even when faults alone overdraw the budget. Only the debt of faults is ever forgiven.

## Huge mappings
Post-copy maps a guest in small pages, and so does dirty tracking; it stayed so for good. The guest's process now calls
`MADV_COLLAPSE` once no userfaultfd has its image. `MADV_DONTNEED` on each 2 MiB works too, but only from Linux 6.14, which frees empty page
tables. A vCPU that meets a page being joined sleeps for a moment, which a test took for a wait for a page in 9 runs of 120; it is now
counted as lost work.
