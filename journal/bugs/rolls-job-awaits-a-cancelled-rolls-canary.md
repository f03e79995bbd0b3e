# rolls-job-awaits-a-cancelled-rolls-canary: a job waited for ever for the canary of a cancelled roll

**Fixed.** Found by an independent check of the fixes of rolls, by a model.

**How it showed.** That host had the only room for a guest with `never_canary`. A job that did not cover it was accepted, and never ended.

**Cause.** The fix of `never_canary_guest_goes_to_a_canary` made the mark outlast its roll, but the planner still took every canary for one that would soon pass.

**Fix.** A canary that no roll is trying is no place for such a guest. The job is refused, or follows `if_unmovable`, and says to roll that host again.

**Cost.** None.

**Test.** `job_awaits_a_cancelled_rolls_canary`, and `Soaks.NoJobWaitsForACanaryThatNoRollIsTrying`.
