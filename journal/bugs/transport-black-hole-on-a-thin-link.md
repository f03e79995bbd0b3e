# transport-black-hole-on-a-thin-link: on a thin link, getting round a black hole takes 12 to 25 s or more

**Open.**

**Found by.** A tester of the transport's fixes.

**How it showed.** Six split guests shared a link of 0.3 or 3 Mbit/s, which began to drop large packets. The slowest got its next page after 12 s or more in 6 runs of 6, and once not within the 25 s that the script waits.
On a link that was not slowed it took 0.6 s, which is about what [the documents](../../docs/internals/paths.md) say. Nothing was lost.

**Cause.** Not shown. A congested path is doubted later, and that wait probably adds to the longer silence limit. We did not see whether earlier versions do the same.

**What was tried.** No fix, for lack of time.

**Test.** `black_hole_on_a_thin_link`, which is expected to fail.

**Cost.** None.
