# hung-load-with-a-dead-source-never-ends: no request could end the move of a guest that hung as it loaded

**Fixed.** Found by an independent attempt to break [another fix](handover-whole-guest-is-given-back-to-a-dead-source.md), by a model.

**How it showed.** A guest had every page, its new process hung for good, and its source was declared dead. The guest stayed `migrating`, its deletion got 409, and a cancelled job never ended.

**Cause.** A destination waits for such a guest, since a refusal would lose it. 0.4 did so only after a whole handover, and that fix made it do so after a post-copy too. But no moving guest could be deleted.

**Fix.** The destination still waits, and the hang is shown as before. An admin may now delete a guest that has been handed over and hangs as it loads. Its move and its job then end.

**Test.** `hung_load_with_a_dead_source_never_ends` in tests/bugs, in two forms.

**Cost.** Such a job waits for an operator, where 0.4 gave the guest up.
