# R13: a second kind of hardware met the patch in a full wave

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The patch bricked that kind, and 6 of 6 hosts died. A check from outside found it at `1594943`.

**Cause.** One canary stood for the whole fleet.

**Fix.** Each value of the hosts' `hardware` label has its own canary. It came with the rework of 0.3.

**Test.** `test_a_patch_that_bricks_one_kind_of_hardware_costs_one_host` in [test_bad_firmware.py](../../tests/integration/test_bad_firmware.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** The operator must label the hosts, and each kind takes a soak.

**Review.** On real processes, a tester killed the controller twice while the second kind's canary was away, and once after the halt. The patch cost that one host.
