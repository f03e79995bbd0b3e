# R3: an emptied store let guests onto a host whose patch still ran

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The store was emptied in mid-patch, and the next job gave that host guests. A check from outside found it at `1594943`.

**Cause.** Only the store knew of the patch.

**Fix.** A host that was called safe notes that on its own disk, and stays closed until a leader opens it. It came with the rework of 0.3.

**Test.** `test_an_emptied_store_does_not_open_a_host_in_mid_patch` in [test_roll_mishaps.py](../../tests/integration/test_roll_mishaps.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** A host stays closed through reboots until it is opened.

**Review.** On real processes, a tester emptied the store twice in one patch, and rebooted the host each time. It stayed closed to a move that named it, also after an election.
