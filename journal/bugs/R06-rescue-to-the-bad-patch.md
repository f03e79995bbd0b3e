# R6: a rescue sent guests to the same bad firmware

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After a halt, the runbook's urgent evacuation sent every survivor to other patched hosts. A check from outside found it at `1594943`.

**Cause.** The planner did not know that the patch was in doubt.

**Fix.** Hosts with that patch are the last resort of every job, and the job says so if it must use them. It came with the rework of 0.3.

**Test.** `test_a_rescue_from_bad_firmware_goes_to_the_old_firmware` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** A rescued guest must be moved again later.

**Review.** On real processes, a tester cancelled the halted roll, deleted the lost guest, killed the controller, and only then evacuated the host, without `--urgent`. All six survivors went to the old firmware.
