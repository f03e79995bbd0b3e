# jobs-unlisted-canary: a roll went on if its dead canary was taken out of the hosts file

**Fixed.**

**Found by.** A tester, by reading.

**How it showed.** The canary never came back from its patch, and an operator took it out of the hosts file. The roll flashed the next host (P69, P70).

**Cause.** [The fix for a dead canary](jobs-dead-canary.md) spared a host that is no longer listed, since no command can name one. The roll then counted it neither as failed nor as unproven.

**Fix.** Such a host fails too, if it is being patched or checked. Its failure says that it must be listed to be skipped or retried.

**Test.** `unlisted_canary_does_not_halt_its_roll` failed without the fix, and passed 5 runs of 5 with it. It also lists the host again, skips it, and sees the roll go on.

**Cost.** Skip a dead host before you take it out of the file, or you must list it again. A slip in the leader's file now fails a host that is silent in mid-patch.

**Review.** A tester only read the change, and found nothing beyond its cost.
