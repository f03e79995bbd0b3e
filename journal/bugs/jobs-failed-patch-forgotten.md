# jobs-failed-patch-forgotten: a patch command that failed while its leader changed did not halt the roll

**Fixed.**

**Found by.** The check of the promises.

**How it showed.** [The check of the promises](../../tests/promises/README.md) had to excuse it (P69). A patch failed while its controller was frozen or restarting. The next leader ran it again, and if that run succeeded the roll went on.
While that controller was down, the roll also patched other hosts.

**Cause.** Only the leader that began a run was told how it ended.

**Fix.** A run that fails leaves a file on its controller's machine, even if the controller has gone. The controller puts the text in the store before it gives up the host's lock, and every leader reads those texts.
Each names its job and attempt, so an old failure doesn't count against a retry. While the controller that began a run is down, nobody can learn of a failure, so the roll is held. A first draft ended that hold when the controller was heard again, and the test caught a patch that began before it had told of the failure.

A tester then found two gaps. A run that was killed at its time limit left no word if its controller had restarted, so the shell that writes the file now applies that limit itself.
And the hold ended when a dead controller's lock expired. Now whoever erases such a lock records a failure in the same step, and a live controller renews the locks of its runs.

**Test.** `failed_patch_is_forgotten_after_its_time_limit` failed in each of the tester's runs with `hangs` and `down`, and each passed 5 runs of 5 after that. `failed_patch_is_forgotten` ran the command again with `restart` and `frozen`, and patched another host with `down`. Each then passed 5 runs of 5 under load. `HostCommand.ARunLeavesWordOfItsFailure` tests the file.

**Cost.** A controller that dies in mid-patch holds the roll until it is back and those runs have ended, its hosts are skipped, or they fail by the patch deadline, which is an hour. Like any hold, that keeps guests from the patched hosts.
There is a new kind of key in the store, kept for about an hour, and a new field in a host's record. A lock's value now names its job and attempt. A run that somebody kills, or whose machine reboots, leaves no word, and is run again if its controller is back within the time limit. After that even a good run counts as failed.
A health command whose result was not seen is still simply run again, since it only asks how the host is now.

**Review.** A tester tried to break its latest fix by reading, and it held.
