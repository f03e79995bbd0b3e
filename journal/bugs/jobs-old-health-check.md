# jobs-old-health-check: the health check of an earlier attempt opened a host after its second patch

**Fixed.**

**How it showed.** A host was skipped during a slow health check, and retried. The old check's success opened it after a second, bad patch, whose own check then failed unheeded (P68, P69).

**Found by.** A tester who reviewed the controller's fixes.

**Cause.** The result of a command was matched to its job and host, but not to its attempt.

**Fix.** The attempt is compared too, for the patch command as well.

**Test.** `old_health_check_passes_a_later_patch` failed in both of the tester's runs, and passed 5 runs of 5 after the fix.

**Cost.** None.

**Review.** A tester tried to break its latest fix by reading, and it held.
