# status-backup-says-never-started: after a restore, a guest that had run and been lost was shown as never started

**Fixed.**

**Found by.** The check of the promises, with seed 42004.

**How it showed.** A backup was taken while a guest was being created. The guest ran, and died. After the restore it was `failed`, which says that it never started, even if its host remembered its death. `ferry status` exited with 0 (P6, P107, P116).

**Cause.** The rule that a guest which is being created, and of which nothing is left, has failed, was also applied to a record from another store.

**Fix.** Such a guest is judged as if the backup had it as alive. It is `lost` if a host remembers its death, and otherwise `presumed_lost`. It is still `failed` if its host says that it made no process for it. The first form of the fix lacked that exception, and the simulator found the false loss (`--restores`, seed 1816).

**Test.** `backup_says_a_guest_never_started`, with and without `killed`, failed without the fix, and passed 5 runs of 5 with it.

**Cost.** A creation that did fail after the backup, and whose host has forgotten that, is presumed lost until it is deleted.

**Review.** A tester restarted the controller as soon as it answered after the restore, and once more later, in one run. The guest was `presumed_lost`, and never `failed` when it was looked at. It could be deleted, and its name created again. A guest whose start was refused, and an enrolment, were not tried.
