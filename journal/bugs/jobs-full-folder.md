# jobs-full-folder: a full /dev/shm lost the word that a patch had failed

**Fixed.**

**Found by.** Its developer, while following up a reader's doubt about [an earlier fix](jobs-failed-patch-forgotten.md).

**How it showed.** A patch failed while its controller was down and `/dev/shm` was full. The patch was run again, and the roll went on (P69).

**Cause.** A run wrote its file only once it had failed, and ignored an error.

**Fix.** A run writes a draft of that file before the patch begins, and only overwrites and renames it on a failure, which needs no more room. If it can't write the draft, it fails without beginning the patch.

**Test.** `full_folder_loses_a_failed_patch` failed before the fix, with and without `already`. Each passed 5 runs of 5 after it.

**Cost.** A full `/dev/shm` on a controller halts a roll. A run that is killed from outside leaves its draft there.

**Review.** A tester tried to break its latest fix by reading, and it held.
