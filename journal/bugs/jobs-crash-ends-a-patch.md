# jobs-crash-ends-a-patch: an agent's crash ends a patch before its reboot, which then kills guests

**Partly fixed.** A restart that somebody asks for, such as an upgrade, still ends the patch.

**Found by.** A tester of rolls.

**How it showed.** A roll named a level. Its patch command wrote the level file, arranged a reboot for later, and exited with 0. The agent crashed and was started again. The roll opened the host and sent it a guest, which the reboot killed (P10, P11).

**Cause.** A restart of the agent is [how a patch says that it needs no reboot](hosts-level-file.md), and a crash looks the same to `advance_patching`.

**Fix.** An agent keeps a mark in its run folder, and removes it when it is asked to stop. One that finds the mark, on a host that is safe to reboot, goes on reporting the level from before the crash.

**What is left.** A restart on purpose is the very signal that a patch needs no reboot, and may come after the command has ended, so Ferry can't tell it from an upgrade. Only a new signal would mend that. A patch that needs a reboot is safe if it does not change the level file before it, or if its command waits for it.

**Test.** `restart_ends_a_patch_before_its_reboot` failed in 4 runs of 4 without the fix, and passed 5 runs of 5 in each mode with it. With `asked` it is expected to fail.

**Cost.** A patch that restarts the agent with SIGKILL no longer ends by that. It needs another restart, or `ferry host patched`.
