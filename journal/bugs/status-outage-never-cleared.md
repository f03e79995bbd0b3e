# status-outage-never-cleared: a page about the store was never cleared if its controller restarted

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A controller posted that the store was out of reach, and was restarted. The store returned, and no `cleared` was sent (P89).

**Cause.** That event passes through no store, so only the process that had posted it knew of it.

**Fix.** The controller notes it in a file in `$STATE_DIRECTORY`, which its systemd unit now sets, and the next process posts the end.

**Test.** `store_outage_is_never_cleared` failed before the fix, and passed 5 runs of 5 after it. It sets the variable itself.

**Cost.** A controller that is run some other way needs that variable. A restart within 10 minutes of an outage's end posts `cleared` once more.

**Review.** A tester tried to break its latest fix by reading, and it held.
