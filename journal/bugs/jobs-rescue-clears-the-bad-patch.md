# jobs-rescue-clears-the-bad-patch: an urgent evacuation made a host with the bad patch an ordinary destination

**Fixed.**

**Found by.** A tester who attacked [an earlier fix](jobs-fix-trusts-the-bad-patch.md).

**How it showed.** A roll with no `--patch-level` halted. One of its patched hosts was evacuated with `--urgent`, the roll was cancelled, and the host was uncordoned. The next evacuation sent a guest there, though an unpatched host had room (P85).

**Cause.** A host that joined another job kept the id of the roll that had patched it only if that roll had ended already.

**Fix.** It also keeps the id of a roll that is still active. The host is a last resort while that roll is held, or if it ended so. A second tester found that a hold by another cell was missed, so that now counts too.

**Test.** `urgent_evacuation_clears_the_bad_patch` failed without the fix, and passed 5 runs of 5 with it. So did `rescue_clears_the_bad_patch_of_another_cell`, for the second change.

**Cost.** None.

**Review.** The tester who found the bug also proposed this change, so this is no independent review. On real processes the case failed 4 runs of 4 before it, and passed 3 of 3 with it. The earlier case passed too, as did one run with the cancel first, and one with a third roll and a restart of the controller. A roll that is resumed after the evacuation was not tried.
A second tester, at `b2607acc`, had the roll halted by a host of another cell, and did not cancel it. The rescued host was then given a guest, though an unpatched host had room, in 3 runs of 3. It was not with one cell, with the roll cancelled, or without the urgent evacuation, in one run each. With the change that counts another cell's hold, one run passed.
