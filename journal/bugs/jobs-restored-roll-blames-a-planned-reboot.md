# jobs-restored-roll-blames-a-planned-reboot: a restored roll failed a host for a reboot that an operator had made

**Fixed.**

**Found by.** A reviewer, by reading. Its developer then showed it on real processes. A tester of the operator's tools found its worse form.

**How it showed.** The backup was from a roll. After that roll had ended, one of its hosts was evacuated, rebooted and uncordoned. The restored roll said that the host had "rebooted by itself after its patch", cordoned it, and halted. If a later roll had patched the hosts, the restored one cordoned them all, and the roll that the runbook says to submit again patched them twice (P72, P85).

**Cause.** The roll asked the host's record whether it had been in service, and the backup's record knew nothing of the evacuation.

**Fix.** A host reports whether it booted closed, which it does only if it had been called safe to reboot. Until a restored roll is resumed, it does not count such a boot against the host, and does not judge its level or its memory.

**What it does not cover.** Only the last boot is known, so a crash before a planned reboot is forgiven too. A host that is first heard after the roll has been resumed still fails, and so, from then on, does one that no longer has the roll's level.

**Test.** `restored_roll_blames_a_planned_reboot` and `restored_roll_fails_healthy_hosts` each failed without the fix, and passed 5 runs of 5 with it. In the first one's `crash` form, the host must still fail for a reboot in service.

**Cost.** A report has a new field, `booted_closed`.

**Review.** On real processes, a tester added a restart of the agent before the restore, and one of the controller after it. The planned reboot was not blamed, even once the roll was resumed. A crash in service after the planned reboot still failed the host. Each was run once.
