# V2: a VM on slow storage froze for seconds in its move

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** It froze for up to 3.2 s. With direct I/O that was 0.2 s. A check from outside found it at `1594943`.

**Cause.** QEMU flushed the host's cache of its disks while it was stopped.

**Fix.** A writable disk gets `cache='none'` if it names no mode, and one with a caching mode is refused before anything stops. It came with the rework of 0.3.

**Test.** `test_what_cannot_move_is_refused_with_every_reason_before_anything_stops` in [test_real_vm_hosts.py](../../tests/integration/test_real_vm_hosts.py).
A second reader ran it on 0.3, where it passed, and not on the old code. It shows the refusal. The trial on slow storage was not repeated, so the freeze has not been measured again.

**Cost.** Such a domain must be changed before it can move.

**Review.** On real processes, a tester created domains with eight kinds of disk. Every writable disk with a caching mode was refused, also one that said `default` or was shareable, and one with no mode ran with `none`. Slow storage was not tried.
