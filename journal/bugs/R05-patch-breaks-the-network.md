# R5: a patch took away the main network, and the roll completed

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** 9 of 10 hosts lost their main network, and were heard only over the fallback. A check from outside found it at `1594943`.

**Cause.** Only the canary was watched.

**Fix.** A patched host that is heard only over the fallback network is unwell, and holds the roll. It came with the rework of 0.3.

**Test.** `test_a_flaw_that_spares_the_canary_halts_every_cell_at_its_first_sign[breaks_nic]` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** As for [R4](R04-frozen-guests-do-not-halt.md).

**Review.** On real processes, a tester had the flaw strike while the controller was down, and killed the controller again before and after the halt. The roll halted, and no guest went to a patched host afterwards. No further host was patched.
