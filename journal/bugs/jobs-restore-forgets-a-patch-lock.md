# jobs-restore-forgets-a-patch-lock: after a restore, a host could be uncordoned while its patch command ran

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** The store was restored while the controller that ran a host's patch command was frozen, and an uncordon of that host was accepted. The patch's reboot then killed its guests (P66, P67).

**Cause.** Only its owner wrote a patch's lock again, and the other controllers forgot it as soon as the store lacked it.

**Fix.** A controller that last saw a patch's lock in a store with another id writes it again, in its owner's name. From there it is like any lock: its owner erases it once the run has ended, and the others after the time limit.

**What it does not cover.** A controller remembers a lock only until it restarts, and takes a lock for erased if the store goes back to old disks with the same id. Then only the owner can write it again, as before.

**Test.** `restore_opens_a_host_in_mid_patch` failed in the tester's 3 runs of 3 without the fix, and passed 5 runs of 5 with it.

**Cost.** If the owner never returns, the host can't be opened or patched until `--patch-time-limit-s` has passed from the restore.

**Review.** A tester tried to break the fix, only by reading, and found one more gap. The backup may hold the lock of an earlier run for the same host, by another controller. The others then remember that lock in place of the newer one, its owner erases it, and nobody writes the frozen controller's again. An uncordon was accepted as before, which [has been fixed](jobs-old-patch-lock-displaces-a-newer-one.md).
