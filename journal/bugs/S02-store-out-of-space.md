# S2: a full store stopped every cell, and nothing said why

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** No cell had a leader, and `ferry-store status` exited with 0. A check from outside found it at `1594943`.

**Cause.** etcd's alarms were never read.

**Fix.** An alarm is a concern, `status` exits with 1, and `ferry-store clear-alarm` mends it. It came with the rework of 0.3.

**Test.** `test_a_store_that_is_out_of_space_says_so_and_one_command_mends_it` in [test_status.py](../../tests/integration/test_status.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** None.
