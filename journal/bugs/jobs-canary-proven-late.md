# jobs-canary-proven-late: a canary that soaked empty is proven by a guest of its last seconds

**Open.**

**Found by.** A tester of the operator's tools.

**How it shows.** A canary that soaks empty counts as proven if a guest is created on it just before the end. The roll then no longer says that it proves only that the patch boots (P70, P86).

**Cause.** `soak` starts again for a guest that is moved to an empty host, but not for one that is created there.

**What was tried.** Nothing yet: it was found too late for a fix to be tested. The soak should start again at the host's first guest.

**Test.** `canary_is_proven_by_a_last_minute_guest` failed in the tester's 3 runs of 3, and is expected to fail.
