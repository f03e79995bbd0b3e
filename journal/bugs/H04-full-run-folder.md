# H4: a full run folder hid a live host

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The host was called silent, and its running guest could be declared lost. A check from outside found it at `1594943`.

**Cause.** The agent could not save its new leader's term, so it refused that leader.

**Fix.** The room for its state is set aside at the boot. It came with the rework of 0.3.

**Test.** `test_a_host_whose_run_folder_is_full_follows_a_new_leader_and_is_evacuated` in [test_images.py](../../tests/integration/test_images.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** None.

**Review.** On real processes, a tester kept a host's run folder out of space, and in a second run out of inodes too, through three elections and two kills of its agent. The host followed each new leader, its guests were shown as running after each, and it was evacuated.
