# move-keeps-an-empty-canary-soaking: a roll and a move wait for each other while the canary soaks empty

**Open.** Found by the simulator with `--policies --restores`, in one of 30,000 such seeds, and in none of 97,000 without `--restores`.

**How it shows.** A roll has emptied one host, which waits for its turn, and another has become its canary. A move of one of the roll's guests names the emptied host. A policy keeps the roll's only other guest off the canary. Neither job ends until one is cancelled.

**Cause.** By reading: the canary does not pass empty while another job has one of the roll's guests (`load_trial_hosts`). The move waits for the roll to open its destination (`awaits_another_roll`). A soak that has run out still counts as progress, so the roll is never called stuck, which would end the move's wait.

**Fix.** None has been tried.

**Test.** None yet. A scene needs two hosts emptied for one canary's place, and no way was found in time to set that without a race.
