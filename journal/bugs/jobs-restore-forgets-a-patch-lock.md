# jobs-restore-forgets-a-patch-lock: after a restore, a host can be uncordoned while its patch command runs

**Open.**

**Found by.** A tester of the operator's tools.

**How it shows.** If the store is restored while the controller that runs a host's patch command is frozen, an uncordon of that host is accepted. The patch's reboot then kills its guests (P66, P67).

**Cause.** Only its owner writes a patch's lock again, and the other controllers forget it as soon as the store lacks it.

**What was tried.** Nothing yet: it was found too late for a fix to be tested. They should keep such a lock when the store's id has changed, until its owner is heard or its time limit has passed.

**Test.** `restore_opens_a_host_in_mid_patch` failed in the tester's 3 runs of 3, and is expected to fail.
