# status-safe-before-a-roll-opens: a host was called safe to reboot just before its roll opened it

**Fixed.**

**Found by.** A tester of the operator's tools. A reviewer found the gauge, by reading.

**How it showed.** If a roll's patch needed no reboot, its host was called safe to reboot during the patch command and the health command, and was then opened. A reboot on that answer, seconds later, killed the guests that it had been sent (P43). The agent's gauge `safe_to_reboot` was 1 for all that time too.

**Cause.** The API passed on the host's "safe" in every phase from the patch on, and a roll may end those with no reboot. The agent knew nothing of rolls.

**Fix.** The API does not call a host safe while a roll checks it, nor at any time in its turn if the roll has a patch command. The leader's orders say when that holds, and the agent then keeps its gauge at 0. The leader itself still runs the command only on a host that says it is safe.

**Test.** `roll_opens_a_host_that_it_has_just_called_safe` failed in the tester's 3 runs of 3 without the first fix, and passed 5 runs of 5 with it in each mode. Its `patch` form and `gauge_calls_a_host_safe_in_a_roll` each failed without the second fix, and passed 5 runs of 5 with it.

**Cost.** A patch or health command that waits for `ferry host safe-to-reboot` now waits in vain, since Ferry can't tell its question from an operator's. It need not ask. Nor is a host called safe if its command has ended and left the reboot to somebody else. A host that a restored roll is patching or checking is not called safe until that roll has gone on, or has been cancelled. Orders and reports have a new field, `roll_may_open`.

**Review.** A tester tried to break the first fix, only by reading, and it held for the API, the CLI and the dashboard, which share one view of a host.

**Review.** A tester attacked the second fix on real processes. The API, the CLI and the gauge all said no during the patch command, also after a restart of the agent or the controller, in a paused roll, and for a host that had been evacuated before. That host was safe again after its roll. If the roll is cancelled while the command runs, the gauge goes to 1 though the API says no. The host then stays closed, so a reboot kills no guest.
