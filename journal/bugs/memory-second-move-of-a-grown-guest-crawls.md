# second-move-of-a-grown-guest-crawls: a guest that had grown during one move stood nearly still in its next

**Fixed.** Found by an independent check of moves and agents, by a model. It came with [an earlier fix](memory-zeros-touched-in-a-precopy-get-no-memory.md), and was in no release.

**How it showed.** A guest of 2 GiB without `huge_pages` got under 300 pages a second on a free link.

**Cause.** Its memory had been reserved by `fallocate`, which clears no page. `SEEK_DATA` takes such pages for a hole, and `cachestat` does not. So the source walked their whole run twice for each page.

**Fix.** The destination clears each page that it reserves in place.

**Test.** `second_move_of_a_grown_guest_crawls` in tests/bugs. It runs alone. Among the 40 long cases that start together it once failed CI at 29,000 pages a second, a hundred times the bug's rate.
At a load of 130 the sound move took 12 and 14.5 s, at an even pace, against the test's 15 s. Its limits and its workload are unchanged.

**Cost.** To reserve the memory of a fully touched guest without `huge_pages` now takes as long as to clear it. The guest runs meanwhile.
