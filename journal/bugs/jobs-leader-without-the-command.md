# jobs-leader-without-the-command: a leader that lacked the patch command opened a host in mid-patch

**Fixed.**

**How it showed.** A controller was replaced, and its new settings lacked `patch-command`. Nothing needed attention. When it came to lead, it took a patch's first reboot for its end and sent the host a guest, which the second reboot killed (P66, P89).

**Found by.** A tester of the operator's tools.

**Cause.** A leader went by its own settings alone, and the controllers compared only three files.

**Fix.** A roll's record says whether any of its leaders has had a patch command, or a health command. One that lacks it holds the roll, and opens none of its hosts. And the concern that files differ now covers which of the four commands each controller has.

**Test.** `replacement_controller_opens_a_host_in_mid_patch` failed in all three of the tester's runs, and passed 5 runs of 5 after the fix. It passes on seeing the concern, so `Rolls.ALeaderThatLacksThePatchCommand…` tests the hold.

**Cost.** To drop one of those commands in mid-roll, cancel the roll and submit it again. A job's record has two new fields. The commands around a move are only compared.

**Review.** A tester tried to break its latest fix by reading, and it held.

**A gap.** A tester of the operator's tools then found that a new roll was not held, if none of its leaders had had the command: it opened its hosts unchecked. A leader now also holds its rolls while any live controller has a command that it lacks. So rolls are held while such a command is being added to the controllers, or taken from them. `leader_without_the_health_command_opens_hosts` failed without that, and passed 5 runs of 5 with it.

**Review.** A developer who did not write that change tried to break it, only by reading. The hold stood, but a held roll could still [count a host as patched](jobs-changed-level-skips-a-host.md), which is mended.
