# R9: `host retry` did not patch again

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The patch never ran again, and a host with guests was listed as patching. A check from outside found it at `1594943`.

**Cause.** A retry went straight to the health check of a host that already showed the level.

**Fix.** A retry empties the host, and patches it again. It came with the rework of 0.3.

**Test.** `test_a_retried_host_is_emptied_and_patched_again` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** None.

**Review.** On real processes, a tester retried hosts whose patch command had failed, and one that had crashed after its patch, and the command ran again. A roll with no command had [a gap](jobs-retry-taken-for-patched.md).
