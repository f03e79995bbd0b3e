# H2: an aborted move overfilled its host

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A host of 1,600 MiB held up to 1,960 MiB. A check from outside found it at `1594943`.

**Cause.** Room was returned before the memory was free.

**Fix.** The next guest is accepted, and launched only once the memory is free. It came with the rework of 0.3.

**Test.** `test_an_aborted_moves_room_is_not_used_until_its_memory_is_free` in [test_images.py](../../tests/integration/test_images.py).
A second reader ran it on 0.3, where it passed, and not on the old code. The script that first showed it was run again on 0.3, and no longer does.

**Cost.** That guest waits, for about a quarter of a second for each GiB.

**Review.** On real processes, a tester aborted 16 moves of 200 MiB in a row to a host of 300 MiB, before and after they were prepared. For some, the waiting process was frozen or the agent was killed. The host never held more than 201 MiB, and was empty at the end.
