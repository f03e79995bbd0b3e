# B19: a backup was called saved before its folder was synced

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** `strace` showed no sync after the backup's file got its name.

**Cause.** etcdctl syncs a draft and renames it, and nobody synced the folder.

**Fix.** `ferry-store backup` syncs the file and its folder before it says so. A recovery syncs all of the new disk before it takes the old one's place.

**Test.** `backup_is_not_durable` failed before, and passed 5 runs of 5 after. It reads the system calls, and cuts no power.

**Cost.** None.

**Review.** On real processes, a tester made each of the three syncs fail, killed the program at each, and filled the disk. It never said that it had saved, and the file was a whole backup each time. With a relative path, it synced the right folder. No power was cut.
