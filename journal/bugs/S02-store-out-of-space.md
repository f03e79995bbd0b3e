# S2: a full store stopped every cell, and nothing said why

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** No cell had a leader, and `ferry-store status` exited with 0. A check from outside found it at `1594943`.

**Cause.** etcd's alarms were never read.

**Fix.** An alarm is a concern, `status` exits with 1, and `ferry-store clear-alarm` mends it. It came with the rework of 0.3.

**Test.** `test_a_store_that_is_out_of_space_says_so_and_one_command_mends_it` in [test_status.py](../../tests/integration/test_status.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** None.

**Review.** On real processes, a tester raised the alarm on all three members by hand, and then killed every controller, or cut all their power. `ferry-store status` named the alarm at each member, and so did `ferry status`. With one member down, `clear-alarm` mended the store, and exited with 5 for that member. A cordon was confirmed just after the alarm was raised, and it was kept. No store was really filled.
