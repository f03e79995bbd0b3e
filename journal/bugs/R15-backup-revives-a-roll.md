# R15: a restored backup revived a cancelled roll

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The roll flashed a host a second after the restore. A check from outside found it at `1594943`.

**Cause.** A leader could not tell a restored store from the one that it replaced.

**Fix.** A job records the id of the store under which it was let run, and comes back paused under another. It came with the rework of 0.3.

**Test.** `test_a_roll_that_a_backup_brings_back_is_paused` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** After a restore the operator must resume each job.

**Review.** On real processes, a tester backed up a roll that was booked for later, cancelled it, and restored that backup twice. Each time it stayed paused past its start, through a change of its limits and an election, and moved and patched nothing.
