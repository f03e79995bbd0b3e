# status-hung-guest-is-blamed-on-the-write-tracker: a hung guest's move failed as `writes_untracked`

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** That cause points an operator at the host's kernel.

**Cause.** The source took no answer to its request for a refusal.

**Fix.** The cause is then `guest_busy`, and the reason says that the guest is unresponsive.

**Test.** `hung_guest_is_blamed_on_the_write_tracker` in tests/bugs.

**Cost.** None.
