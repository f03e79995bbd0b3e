# R16: by default a roll took down far more hosts than it needed to

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** 1,308 of 6,000 hosts were down at once, to finish in under 6 hours of a 48-hour window. A check from outside found it at `1594943`.

**Cause.** No default bounded the hosts that are down.

**Fix.** By default at most 5% are down, and no more than the window needs. It came with the rework of 0.3.

**Test.** `test_by_default_a_small_fleet_has_one_host_down_at_a_time` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** A roll with the defaults is slower.

**Review.** On real processes, a tester rolled six hosts in two cells with the default ceiling, while controllers were killed, restarted and frozen, and the store was frozen. No two hosts were patched at once. Large fleets and windows were not tried.
