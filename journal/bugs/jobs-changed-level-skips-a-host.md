# jobs-changed-level-skips-a-host: a roll with no level never ran its patch command on a host

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A host that waited for its turn rebooted into a newer kernel. The roll counted it as patched, and completed (P87, P104).

**Cause.** A roll that names no level took any change of level for its patch.

**Fix.** It does so only if it has no patch command.

**Test.** `roll_without_a_level_skips_a_host` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.
