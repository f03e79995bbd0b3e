# suite-mixed-roll-waits-for-the-wrong-attempt: a test changed leaders before the patch that it waited for

**Fixed.**

**Found by.** A full run of the suite at `7fa6011f`.

**How it showed.** `test_leaders_of_both_releases_take_turns_in_a_roll_and_open_no_closed_host[0.4]` found its retried host `draining`, and not `patching`.

**Cause.** The test knew the second attempt by its `FERRY_JOB`, which 0.3 does not give a patch command. 0.4 does, so the first attempt's line ended the wait at once. We printed that condition before the retry: it was false with 0.3, and true with 0.4.

**Fix.** The wait skips the first line. An independent check, by a model, read the change and found it stricter.

**Test.** Both forms passed 20 runs, beside the suite's reproducers.
