# store-large-disk: a store near 2 GiB never restarted

**Fixed.**

**How it showed.** A store of one with a database of 1.9 GB was killed and started again, on a busy machine. It waited for itself: "there is no majority, and the newest disk may be with s0". That breaks P17.

**Found by.** A tester, by reading. Its developer then showed it on a real member.

**Cause.** Before a restart without a majority, each member reads and checks its whole disk. One that took over 10 s for that counted as silent.

**Fix.** The others now wait for up to 5 minutes, as long as that member answers a short question every 10 s. `recover` does the same.

**Test.** `slow_disk_keeps_the_store_down` makes each reading take 12 s. It failed before, and passed 5 runs of 5 after. The store of 1.9 GB then restarted after 21 s, in one run.

**Cost.** A member that waits so does nothing else meanwhile, and does not heed a request to stop.

**Review.** A tester read the change, ran nothing, and found no fault.
