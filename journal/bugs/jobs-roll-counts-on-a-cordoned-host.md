# jobs-roll-counts-on-a-cordoned-host: a roll is accepted on the strength of a cordoned host's room, and then fails for lack of it

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** Of two hosts, one had a guest and the other was cordoned. A roll of both passed its dry run and was accepted, though it should have been refused. It failed part-way, and said so. It showed in 2 runs of 2.

**Cause.** The rehearsal (`rehearsal.cc`) opened every host that it had patched or given back, but a host that an operator has closed stays closed.

**Fix.** The rehearsal leaves a host closed if an operator has cordoned or evacuated it, or if it is quarantined. A host that is cordoned only for a failed patch still counts once it is patched, since a roll opens it.

**Test.** `roll_counts_on_a_cordoned_host` failed 3 runs of 3 before the fix, and passed 5 of 5 with it.

**Cost.** A roll that fits only if somebody uncordons a host on the way is now refused. `--best-effort` starts it anyway.

**Review.** A tester read the change, and saw no way to break it.
A tester later rolled six random fleets of three or four hosts on real processes, with one or two hosts cordoned or evacuated, also with an empty reason. The three rolls that passed their dry runs completed, and the three that did not pass failed under `--best-effort`.
