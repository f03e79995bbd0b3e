# cli-presumed-loss-is-enrolled: a guest that was presumed lost was said to be enrolled

**Fixed.**

**Found by.** A tester, by reading.

**How it showed.** A domain was enrolled on a host that then lost power. Once the guest was presumed lost, the same `ferry vm enrol` said "enrolled" and exited with 0.

**Cause.** The API answers a repeated request with the first one's guest. The command took `presumed_lost` for a success.

**Fix.** For that state, and for `conflict`, it gives the state and its reason and exits with 5, as `ferry vm create` does.

**Test.** `presumed_loss_is_said_to_be_enrolled` failed without the fix, and passed 5 runs of 5 with it. `conflict` has no test.

**Cost.** None. Until the guest is presumed lost, a repeat still goes by its silent host's last word.
