# jobs-crash-ends-a-patch: an agent's crash ends a patch before its reboot, which then kills guests

**Open.** It was found in the last minutes of the round, and no fix was tried.

**Found by.** A tester of rolls.

**How it showed.** A roll named a level. Its patch command wrote the level file, arranged a reboot for later, and exited with 0. The agent crashed and was started again. The roll opened the host and sent it a guest, which the reboot killed (P10, P11).

**Cause.** A restart of the agent is [how a patch says that it needs no reboot](hosts-level-file.md), and a crash looks the same to `advance_patching`.

**What might mend it.** In the same boot, count the level only if it showed by the command's end. A later restart by hand would then no longer end a patch. Until then, a patch that needs a reboot should not change the level file before it, or its command should wait for it.

**Test.** `restart_ends_a_patch_before_its_reboot`, which is expected to fail.

**Cost.** None.
