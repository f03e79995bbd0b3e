# R10: hung guests got healthy hosts barred

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** Three guests that had hung beforehand got three healthy hosts cordoned. A check from outside found it at `1594943`.

**Cause.** Their failed moves were counted against the destinations.

**Fix.** Bars are gone. Failed moves count against a host only after its patch, and a guest that was sick before does not count. It came with the rework of 0.3.

**Test.** `test_guests_that_hung_beforehand_are_no_hosts_fault` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it also passes, but that proves little, as it looks for the word "barred".

**Cost.** `max_host_failures` and `--bar-after` are gone.

**Review.** On real processes, a tester sent three guests that had hung beforehand to one host that was already patched, and killed the controller meanwhile. After six aborted moves, that host was still in service and had not failed.
