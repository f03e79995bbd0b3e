# rolls-never-canary-guest-goes-to-a-canary: a guest with `never_canary` was the first on an unproven patch

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** The roll was cancelled and submitted again, or the policy came during a pre-copy, or the guest was new.

**Cause.** Only a running roll knew its canary, and only the planner asked.

**Fix.** The host's record keeps the mark until its kind has passed, and the planner, the check of moves in flight and the placing of new guests all read it. The next roll of that level soaks such a host, so it takes no second canary.
A new `keep_spread` now stops a move in flight too; no test shows that.

**Cost.** The canary of a cancelled roll takes no such guest until it is rolled again.

**Test.** `never_canary_guest_goes_to_a_canary`, and `Soaks.TheCanaryOfACancelledRollIsStillOneAndSoaksInTheNext`.
