# R8: an evacuation refilled a host that it had emptied

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** `ferry evacuate r0` exited with 0 and left six guests in r0, on a host that had been rebooted meanwhile. A check from outside found it at `1594943`.

**Cause.** Every host booted open.

**Fix.** A host that was called safe stays closed through reboots. It came with the rework of 0.3.

**Test.** `test_an_evacuation_does_not_refill_a_host_that_has_rebooted` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** After an evacuation the operator must uncordon the host.

**Review.** On real processes, a tester rebooted the emptied host twice with an empty disk while its rack was still being evacuated, once while the controller was down. It was sent no guest.
