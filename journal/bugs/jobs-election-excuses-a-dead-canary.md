# election-excuses-a-dead-canary: a new leader took a dead canary to be off on purpose

**Fixed.** Found by an independent check of what clients are told, by a model.

**How it showed.** The hosts had been cordoned before the roll. After an election the canary lost power in its soak, and the roll patched the next host.

**Cause.** A dead host is excused for a while if it was closed after its patch. That was judged by a time which only the leader's memory held.

**Fix.** The cordon is compared with `turned_at`, which is stored.

**Test.** `election_excuses_a_dead_canary`.

**Cost.** None.
