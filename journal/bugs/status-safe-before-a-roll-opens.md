# status-safe-before-a-roll-opens: a host is called safe to reboot just before its roll opens it

**Open.**

**Found by.** A tester of the operator's tools.

**How it shows.** If a roll's patch needs no reboot, its host is still called safe to reboot during the health command, and is then opened. A reboot on that answer, seconds later, kills the guests that it has been sent (P43).

**Cause.** `Judge::status_of` passes on the host's "safe" in every phase from the patch on, and a roll may end those with no reboot.

**What was tried.** Nothing yet: it was found too late for a fix to be tested. The API should not call a host safe while a roll checks it. While a patch command runs, the same holds by reading, but that command may itself ask.

**Test.** `roll_opens_a_host_that_it_has_just_called_safe` failed in the tester's 3 runs of 3, and is expected to fail.
