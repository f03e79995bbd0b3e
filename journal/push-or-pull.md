# Push or pull

*2027-01-04* Push was only argued, and measured in QEMU.

**The problem.** Somebody must choose the next page. QEMU's source pushes them in address order, and
treats faults as interruptions; Cloud Hypervisor and CRIU pull.

| | push | pull |
| --- | --- | --- |
| who knows what is needed | the source hears of faults a round trip late | the destination sees them |
| after a cut | the source must learn what arrived before it can go on | the destination just asks again |
| a restarted source | must rebuild its set of sent pages | needs nothing but the image |
| a fault on a page already sent | waits behind the bulk (QEMU ignores the request) | is asked for again |
| cost | none | a request for each 256 KiB, and a window that must cover the round trip |

**The numbers.** We built only pull; QEMU is our measured push. On a 10 Gbit/s link under TLS it
takes 3.4 s for 1 GiB, with a fault p99 of 3.3 to 4.3 ms. The nearest that we came to push is our own
path in address order, with pacing all but off, so that the link always has a few milliseconds queued.
One zipf guest, 4 Gbit/s, median of three ([the prototype](experiments/page-path/README.md)):

| | split, s | stall, s | fault p99, µs |
| --- | --- | --- | --- |
| address order, full queue | 2.33 | 0.57 | 3,864 |
| busy pages first, paced | 2.33 | 0.14 | 1,280 |

**Chosen: pull**, mostly for recovery: no promise rests on anything that the source remembers about
pages. Its one cost, that the window can idle the link, did not show: 1 GiB crosses 10 Gbit/s in 0.94 s.

**Wrong guess.** We thought that whoever pulls should also pace. It turned out that only the sender
can spread packets evenly, so the destination now says *what* and the source *how fast*
([pacing.md](pacing.md)).
