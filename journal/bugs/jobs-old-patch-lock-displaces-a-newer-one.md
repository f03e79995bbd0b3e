# jobs-old-patch-lock-displaces-a-newer-one: a restored lock made the controllers forget a patch that still ran

**Fixed.**

**Found by.** A reviewer, by reading. Its developer then showed it on real processes.

**How it showed.** A backup held the lock of an earlier patch of a host. Another controller ran a later patch of it, and was frozen while the store was restored. An uncordon of that host was then accepted in mid-patch (P66, P67).

**Cause.** Each controller remembered one lock for a host, and the restored one took the place of the newer. Its owner erased it, so [nobody wrote the newer one again](jobs-restore-forgets-a-patch-lock.md).

**Fix.** If a store with another id has another owner's lock, a controller remembers both. It can't tell which is newer, so it overwrites neither. The owner of the stored one replaces it with the other once its own run has ended, and anybody writes the other again if the key has gone.

**What it does not cover.** If the owner of the restored lock never saw the newer one, or has restarted since, it erases its key. The host then has no lock until another controller's next look, about half a second later.

**Test.** `old_patch_lock_displaces_a_newer_one` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None beyond that of the earlier fix.

**Review.** A tester read it, and found no gap beyond the one that is named above.
