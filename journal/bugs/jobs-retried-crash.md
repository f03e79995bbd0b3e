# jobs-retried-crash: a patched host that crashed, and was retried while away, was never patched again

**Fixed.**

**Found by.** A tester who tried to break the fixes of rolls.

**How it showed.** A roll had no patch command. Its canary lost power with a guest, and the operator retried it while it was down, meaning to flash it anew. Its mere boot counted as the second patch, so it was never called safe, and it was sent guests.

**Cause.** [An earlier fix](jobs-retry-taken-for-patched.md) took every empty host that was away, and had ever been patched in this roll, to be in the middle of its patch.

**Fix.** Without a patch command, only a host that has yet to pass its patch is taken so. Any other is emptied, and waits for its turn. With a command nothing has changed, since the command runs again in any case.

**Test.** `retried_crash_counts_as_a_second_patch` failed in the one run without the fix, and passed 5 runs of 5 in each mode with it.

**Cost.** If the roll is resumed while that host is still away, another host can become the canary first. Resume it after the host is back to avoid that.

**Review.** A tester read it, and found no gap.
