# jobs-retry-taken-for-patched: a host that had only crashed was taken to be back from its patch

**Fixed.**

**Found by.** A second reader of an earlier fix.

**How it showed.** A second reader found it by reading. A host lost power while it waited for its turn, and was retried while it was away. When it booted, it counted as patched.

**Cause.** `host retry` took any empty host that was away to be in the middle of its patch.

**Fix.** Only a host that the roll has taken down for its patch is taken so. Any other is emptied, and waits for its turn.

**Test.** `retried_host_is_taken_for_patched`. It failed before the fix, and then passed 5 runs of 5.

**Cost.** None.

**Review.** On real processes, a tester added two elections and a second reboot to the scene, with and without a patch command, and it held. There was one gap, in a roll with no patch command: a host that crashed in service after its patch, and was retried while it was away, counted as patched again when it booted.
