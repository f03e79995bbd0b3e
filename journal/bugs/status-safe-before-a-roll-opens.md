# status-safe-before-a-roll-opens: a host was called safe to reboot just before its roll opened it

**Partly fixed.** A host is still called safe while its patch command runs, though that command may end with no reboot.

**Found by.** A tester of the operator's tools.

**How it showed.** If a roll's patch needed no reboot, its host was still called safe to reboot during the health command, and was then opened. A reboot on that answer, seconds later, killed the guests that it had been sent (P43).

**Cause.** The API passed on the host's "safe" in every phase from the patch on, and a roll may end those with no reboot.

**Fix.** The API does not call a host safe while a roll checks it.

**What is left.** An answer that is given while the patch command runs goes stale in the same way. No fix for that has been tried. The command may itself ask before it reboots the host, as the runbook's one rule demands, and Ferry can't tell its question from an operator's. `test_a_patch_command_that_outlives_its_leader_is_not_run_again_meanwhile` also waits for that answer.

**Test.** `roll_opens_a_host_that_it_has_just_called_safe` failed in the tester's 3 runs of 3 without the fix, and passed 5 runs of 5 with it in each mode. With `patch` it is expected to fail.

**Cost.** A health command that waits for `ferry host safe-to-reboot` now waits in vain. A host that a restored roll is checking is not called safe until that roll has gone on.

**Review.** A tester tried to break the fix, only by reading, and it held for the API, the CLI and the dashboard, which share one view of a host. The agent's own `safe_to_reboot` gauge knows nothing of rolls, and stays at 1 during the check.
