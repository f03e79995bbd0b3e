# move-keeps-an-empty-canary-soaking: a roll and a move wait for each other while the canary soaks empty

**Fixed.** Found by the simulator with `--policies --restores`, in one of 30,000 such seeds, and in none of 97,000 without `--restores`.

**How it showed.** A roll has emptied one host, which waits for its turn, and another has become its canary. A move of one of the roll's guests names the emptied host. A policy keeps the roll's only other guest off the canary. Neither job ends until one is cancelled.

**Cause.** The canary does not pass empty while another job has one of the roll's guests (`load_trial_hosts`). The move waits for the roll to open its destination (`awaits_another_roll`). A soak that has run out still counts as progress, so the roll is never called stuck, which would end the move's wait.

**Fix.** A soak that has run out is no progress. So the roll is called stuck after `--stuck-after-s`, the move fails for want of room, and the roll sends that guest to its canary.

**Cost.** Both jobs still wait for those five minutes, and the move must be asked for again.

**Test.** `move_keeps_an_empty_canary_soaking`, which hung before the fix, and `Soaks.AMoveToAHostThatAwaitsTheCanaryDoesNotKeepThatSoakingForEver`. A retry empties the second host, so the scene has no race.
