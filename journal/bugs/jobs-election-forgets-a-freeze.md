# jobs-election-forgets-a-freeze: a patched host's freeze counted for nothing if the leader changed before it ended

**Fixed.**

**Found by.** A tester who tried to break [the fix for frozen hosts](jobs-frozen-hosts.md).

**How it showed.** Firmware froze each patched host for 6 s, and the controller was restarted during each freeze. The roll patched every host, and completed.

**Cause.** That a host had fallen silent alone was only in the leader's memory until the host was back.

**Fix.** It is in the host's record from the moment at which the leader misses the host. A freeze that no leader saw begin still can't be told from a switch's reboot, and only holds the roll.

**Test.** `election_forgets_a_freeze` and `Rolls.AFreezeCountsThoughTheLeaderChangesBeforeItEnds`. Both fail without the fix.

**Cost.** A host's record has a new field, `is_silent_alone`, and is written once more for each such silence.

**Review.** On real processes, in one run, a tester also ended each freeze while no controller ran. The roll halted.
