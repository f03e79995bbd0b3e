# status-dead-in-a-backup: after a restore, a running guest got 404 if the backup had its host as dead

**Fixed.**

**Found by.** A tester of [B31's fix](B31-silent-cell.md).

**How it showed.** A host was declared dead, and a backup was made. The host came back and took a guest, and was cut off when that backup was restored. The guest got 404, and its name was given to another.

**Cause.** A host that the store called dead was not counted among those that may have an unknown guest, whichever store had been told so.

**Fix.** A declaration of death notes the store that it was made to, and only that store believes it for this purpose.

**Test.** `backup_calls_a_live_host_dead` failed 2 runs of 2 before the fix, and passed 5 of 5 after it. It also shows that a new declaration is believed after an election.

**Cost.** After a restore, each listed host that is still dead must be declared so again, or unlisted, before a guest can be created. The 503 names the host.

**Review.** A tester read it, and found no gap.
