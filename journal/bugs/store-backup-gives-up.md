# store-backup-gives-up: a backup said that a busy store had no majority

**Fixed.**

**Found by.** Two backups that failed in tests on an overloaded machine suggested it. Its developer then showed it by freezing the store; whether those two had this cause is not known.

**How it showed.** With the store frozen for 3 s, `ferry-store backup` exited with "the store has no majority". Nothing was lost, and the earlier backup stayed.

**Cause.** It asked each member for its status once, and waited for 1 s.

**Fix.** It asks again for up to 15 s, and gives `etcdctl` as long to connect.

**Test.** `backup_gives_up_on_a_slow_store` failed its one run before the fix, and passed 5 runs of 5 after it.

**Cost.** A backup of a store that is really down takes 15 s to fail.

**Review.** A tester read it, and found no gap. On real processes, a backup also outlasted a freeze of 5 s of the member that it had chosen.
