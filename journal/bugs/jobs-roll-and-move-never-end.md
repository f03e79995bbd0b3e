# jobs-roll-and-move-never-end: a roll and a move of the same guest could both run for ever

**Fixed.**

**Found by.** The simulator.

**How it showed.** The simulator's seed 940012219, with `--intruders 30`. A guest fitted nowhere, and a `migrate` job wanted it on a dead host. The roll chose the guest's host and gave it back twice a second, and neither job ended.

**Cause.** The fix of B45. Such a `migrate` job gave its guest up to the roll only while the host was being emptied. So a host that waited looked empty, and one that was chosen did not. Each change began both jobs' wait for room again.

**Fix.** The job gives way whether or not the roll has reached the host.

**Test.** `Jobs.ARollAndAMoveOfOneGuestThatFitsNowhereBothEnd` and the seed both failed before the fix, and pass with it.

**Cost.** A move to a dead host, of a guest whose host is in a roll, may now fail only when the roll has moved that guest. No second reader has seen this fix.

**Review.** On real processes, a tester ran such a roll and such a move, and killed the controller while both waited. Both failed 60 s later, and said that the guest fitted nowhere.
