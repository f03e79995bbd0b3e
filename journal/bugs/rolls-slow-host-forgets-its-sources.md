# rolls-slow-host-forgets-its-sources: a sound canary failed as slow, with no source left to test

**Fixed.** Found by the test that elects a leader after every step of a roll.

**How it shows.** After an election, a canary that a slow source fed was held as slow for good, and then failed.

**Cause.** One high reading made the leader forget with which peers the host had been slow. Its average stayed low, so it was called slow all the same, and no test of a source could clear it.

**Fix.** The peers are forgotten only once the host has really been quick. Leaving out moves that had yet to begin was tried first, and changed nothing.

**Tests.** `Elections.OneAfterAnyStepOfARollChangesNoVerdict/SlowSource`.
