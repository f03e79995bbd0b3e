# jobs-old-level-passes: a roll completed with its canary back at the old level

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A patched host fell back to its old firmware while its health command ran. It soaked on that, passed as the canary, and the roll completed (P68, P70, P72). The same followed if it fell back in its soak, failed, and was uncordoned.

**Cause.** Only a change of level that one leader saw during the soak counted.

**Fix.** The host's record says that it has shown the roll's level, and it fails whenever it lacks that level afterwards. An uncordon puts such a host back in service, but not back on trial, so it must still be retried or skipped. With `--max-failed-hosts -1` the level is not checked after the health command, as before.

**Test.** `roll_completes_with_a_host_at_the_old_level` and `roll_completes_with_a_host_at_the_old_level uncordon` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** A host's record has a new field.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held, also across a retry, an election and a new job.
