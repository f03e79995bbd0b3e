# S5: the status gave false comfort

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** It said that a job would finish after its window had ended, "11 s left" for five minutes, and "Nothing needs attention" with a controller and its store member dead. A check from outside found it at `1594943`.

**Cause.** The estimate went by the pace since the job began, and nothing watched the control plane.

**Fix.** Time left goes by the speed of late. A late job, a dead controller and a store member that is down are concerns. It came with the rework of 0.3.

**Test.** `test_time_left_follows_a_slowdown_and_knows_the_windows_end` in [test_status.py](../../tests/integration/test_status.py) and `test_a_dead_controller_and_its_store_member_need_attention` in [test_status.py](../../tests/integration/test_status.py).
A second reader ran them on 0.3, where they passed, and not on the old code. The drill that first showed it was not repeated.

**Cost.** There is no estimate while a job makes no progress.

**Review.** On real processes, a tester froze the leader of a job that was late, and asked for the status 12 times in 39 s. It always named the dead controller. The job was called late again within 9 s, and showed no time left once it had halted.
