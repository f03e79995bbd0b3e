# jobs-evacuated-host-fails: an evacuated host failed a roll by being rebooted

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A roll patched an evacuated host. That was called safe and was rebooted, and the roll halted because it had "rebooted by itself" (P85).

**Cause.** Only a cordoned host was allowed to reboot or fall silent.

**Fix.** An evacuated one is too.

**Test.** `evacuated_host_fails_for_its_reboot` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held: such a host still fails if it dies, stays silent or loses its level.
