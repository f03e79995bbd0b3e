# B39: a creation exited with 0 for another guest of that name

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** `ferry vm create` for a name that was in use, on another host and with another workload, printed the old guest and exited with 0.

**Cause.** A repeated request was recognised by the guest's description, which had neither the host nor the workload.

**Fix.** The description now holds a digest of both. Hosts keep it with the guest, so a true repeat is still recognised after an election, or after the store is lost.

**Test.** `create_answers_with_another_guest` failed before the fix, and passed 6 runs of 6. `OnlyTheSameRequestToCreateIsARepeat` is the unit test.

**Cost.** Repeating the creation of a guest that an earlier version made gets 409. `VmSpec` has a new field.

**Review.** On real processes, a tester repeated a creation with another host, cell, number of vCPUs, label or workload: at once, after a move, and after every controller had restarted. Only the true repeat was accepted. In 10 races of four requests for one name, over two cells, exactly one was accepted each time.
