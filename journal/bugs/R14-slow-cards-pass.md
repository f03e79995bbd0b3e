# R14: a canary passed though its card had lost most of its speed

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Cards came back at 2% of their speed, and guests stalled for 22 s each. A check from outside found it at `1594943`.

**Cause.** Nothing looked at a patched host's speed.

**Fix.** A patched host that has never received guests at a tenth of its earlier speed is unwell. [The guide](../../docs/guides/rolls.md#when-it-is-held) says when speed is not judged. It came with the rework of 0.3.

**Test.** `test_a_card_that_comes_back_at_a_fiftieth_of_its_speed_fails_the_canary` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** None.

**Review.** On real processes, a tester killed the controller during the first slow move to the canary, and in another run once the roll was held. Both times the canary failed, and no other host was patched.
