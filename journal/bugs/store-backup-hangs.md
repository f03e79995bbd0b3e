# store-backup-hangs: a backup waited for ever for a member that had just died

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** One member of three died between being chosen and being asked for its copy. 100 s later the backup had neither ended nor failed, though the store worked. By reading, it kept later backups to that file from their turn.

**Cause.** `etcdctl snapshot save` has no time limit.

**Fix.** The backup asks that member for its status each second, and fails once it has been silent for 15 s. A large copy can still take as long as it needs.

**Test.** `backup_hangs_on_a_dead_member` failed in both of the tester's runs, which watched for 60 s and 100 s, and passed 5 runs of 5 after the fix.

**Cost.** It does not go on to another member, so the backup must be run again.

**Review.** On real processes, a tester froze the chosen member for good, and the backup failed after 19 s and left no `etcdctl` behind. When that member was killed and restarted at once, three times, or frozen for 5 s, the backup succeeded and had every confirmed key.
