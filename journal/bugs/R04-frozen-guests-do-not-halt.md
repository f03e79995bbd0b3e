# R4: guests froze on patched hosts, and the roll completed

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Firmware that spared the canary froze 16 of 20 guests. A check from outside found it at `1594943`.

**Cause.** Only the canary was watched.

**Fix.** [One rule](../one-health-rule.md) watches every patched host, holds the roll at the first sign, and halts it if that lasts. It came with the rework of 0.3.

**Test.** `test_a_flaw_that_spares_the_canary_halts_every_cell_at_its_first_sign[hangs_guests]` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** A roll is held whenever a patched host is silent, as in a switch's reboot, so it takes longer.

**Review.** On real processes, a tester had the flaw strike while the controller was down, and killed the controller again before and after the halt. The roll halted, and no guest went to a patched host afterwards. The only host to be patched after the flaw had been called safe before it.
