# jobs-dead-canary: a roll went on after its patch had killed the canary

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** The canary died before its health command had passed, and was found off or declared dead. The roll flashed the next host (P69, P70, P85).

**Cause.** A roll goes on without a dead host, and only one that had passed its health command was failed for being dead.

**Fix.** A host that is given up for dead while it is being patched or checked fails. One that is taken out of the hosts file did not, [until later](jobs-unlisted-canary.md).

**Test.** `dead_canary_does_not_halt_its_roll declared` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** Such a death halts the roll even if the patch was not to blame. Skip the host, and resume.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held. A host that is still declared dead fails again at once if it is retried, so skip it.
