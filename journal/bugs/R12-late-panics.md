# R12: hosts that froze some time after their patch did not stop the roll

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Hosts froze 25 s after their patch. All 24 were flashed, and the job showed as finished with every guest down. A check from outside found it at `1594943`.

**Cause.** Only the canary was watched, and holding one cell did not hold the others.

**Fix.** A silent patched host holds the roll in every cell, and a roll widens only as hosts are proven. It came with the rework of 0.3.

**Test.** `test_a_flaw_that_spares_the_canary_halts_every_cell_at_its_first_sign[panics]` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** As for [R4](R04-frozen-guests-do-not-halt.md).

**Review.** On real processes, a tester had the flaw strike while the controller was down, and killed the controller again before and after the halt. The roll halted, and no guest went to a patched host afterwards. No patch began once the controller was back.
