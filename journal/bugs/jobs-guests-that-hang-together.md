# jobs-guests-that-hang-together: a roll goes on after several guests have hung together on a patched host, and woken

**Fixed.**

**Found by.** The check of the promises, with seed 41004.

**How it showed.** Firmware hung three guests on a patched host, for up to 13 s. The roll was held for as long as they hung. They woke, and it patched the next host. P69 says that a roll halts at guests that stop working on patched hosts.

**Cause.** A host's first hang is forgiven once it is over, since guests also hang for reasons of their own. Hangs that overlapped counted as one.

**Fix.** The leader counts the guests that are unresponsive in one spell. If there are two, it notes that in the host's record, and the host fails when they have woken. Until then the roll is held, as before.
A guest is not counted while it moves, nor for 2 s after its move or after its host was silent, since it may only be waiting for a page or for a stall of the whole host to end. Nor is one that is only `stopped`. Such a spell still counts as one hang.
One hang of one guest is still forgiven, as [the guide](../../docs/guides/rolls.md#when-it-halts) says.

**Test.** `roll_goes_on_after_guests_hung_together` failed without the fix, and passed 5 runs of 5 in each mode with it. Its first form [was wrong](../replaced-checks.md). With `one` or `stall` it demands that the roll goes on. Two unit tests in `rolls_test.cc` cover a change of leader, and the spells that must not halt a roll.

**Cost.** Two guests that hang together for a reason other than the patch, such as their shared storage, halt the roll. A host's record has a new field, `guests_hung_together`.

**Review.** A tester ran four variations on real processes, once each. The roll halted when the two hangs overlapped only in part, when the controller was killed and the guests woke while it was down, and when the agent was. It went on when the whole host stalled for 4 s and its guests woke 0.7 s after the agent. A stall of libvirtd and split guests were not tried.
