# rolls-bad-patch-is-cleared-without-proof: a bad or untried patch was trusted again with no new evidence

**Fixed.** Found by an independent check of overlapping jobs, by a model.

**How it shows.** It took a cancellation just after an election, a later roll that was only booked, or any other roll with no level.

**Cause.** Another cell's doubt was not stored. The latest roll of a level decided, whatever it had shown. Two empty levels were taken for one patch.

**Fix.** That doubt is stored, and a part that ends before it has heard takes it from the whole job. Only a roll whose canary passes afterwards, or that completes, clears a level. A roll with no level clears only its own hosts.

**Tried.** The same check objected that an uncordon takes back a host whose failure Ferry blames on the patch (Q93). Refusing that failed three older tests, and the runbook's remedy for a host that was silent, or wrongly declared dead. Ferry blames the patch for all that it can't explain, so the uncordon is the operator's word that it was something else. The guide's sentence now says so, and the behaviour is unchanged.

**Tests.** `cancel_in_an_election_clears_a_bad_patch`, `roll_that_never_ran_clears_a_bad_patch` and `unrelated_roll_clears_a_canary`.
