# rolls-restore-hides-a-canary: after a restore, a new roll took a second canary

**Fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** The forgotten roll's canary had been off ever since, or was in a later cell. The new roll patched another host at once.

**Cause.** Only a restored roll distrusted a host that was unheard since the restore. A cell without its turn was not waited for. And a forgotten canary stopped counting while it was taken through its patch again.

**Fix.** Such a host counts as its kind's canary in every roll, until it is heard, skipped or declared dead. If a power probe finds it off it fails, since the patch may be why. A first draft only waited for it, and the simulator found two rolls that never ended.
A cell that has a canary claims the trial whether or not it has its turn, and the cell that has the turn passes it on. No canary is patched until every cell has its part of the job.

**Cost.** After a restore, a host that stays off must be skipped in each roll. A store that was emptied has no record of such a host, so it does not count there.

**Test.** `restore_hides_a_canary`, and `Canaries.AHostThatHasBeenOffSinceARestoreMayBeOne`.
