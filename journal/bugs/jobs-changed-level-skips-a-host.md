# jobs-changed-level-skips-a-host: a roll with no level never ran its patch command on a host

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A host that waited for its turn rebooted into a newer kernel. The roll counted it as patched, and completed (P87, P104).

**Cause.** A roll that names no level took any change of level for its patch.

**Fix.** It does so only if it has no patch command.

**Test.** `roll_without_a_level_skips_a_host` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A developer who did not write the fix tried to break it, only by reading. It found one gap. A new roll that was held because [its leader lacked the patch command](jobs-leader-without-the-command.md) did not yet know that it had one, and so still took a change of level for its patch. A leader that lacks a command now takes no host for patched by a change of its level. `Rolls.ALeaderThatLacksThePatchCommandTakesNoChange…` fails without that, and passes with it.

**Review.** A tester tried to break that last change, only by reading, and it held. A leader that has the command notes that in the roll's record before it looks at any level.
