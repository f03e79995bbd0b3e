# events-cordoned-host-is-patched-twice: a cordoned host went from `cordoned` back to `patching`

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** For a moment after its health check, with an event for each. It showed in 2 of 3 directed runs.

**Cause.** The patch's lock was still held. That counted only once the host had said again that it was safe.

**Fix.** A host that stays closed after its patch is `patching` until the lock has gone.

**Test.** `cordoned_host_is_patched_twice_in_its_events` in tests/bugs.

**Cost.** None.
