# jobs-roll-counts-on-a-cordoned-host: a roll is accepted on the strength of a cordoned host's room, and then fails for lack of it

**Open.**

**Found by.** A tester of the operator's tools.

**How it showed.** Of two hosts, one had a guest and the other was cordoned. A roll of both passed its dry run and was accepted, though it should have been refused. It failed part-way, and said so. It showed in 2 runs of 2.

**Cause.** By reading: the rehearsal (`rehearsal.cc`) opens every host that it has patched, but a host that an operator has closed stays closed.

**What was tried.** No fix: it was found too late to test one. A likely one is to tell the rehearsal which hosts an operator keeps closed.

**Test.** `roll_counts_on_a_cordoned_host`, which is expected to fail.

**Cost.** None.
