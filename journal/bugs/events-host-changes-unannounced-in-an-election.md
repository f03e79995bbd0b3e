# events-host-changes-unannounced-in-an-election: no event said that a host had returned during an election

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** A host was announced as dead, and booted while its leader restarted. Its last event stayed `dead`.

**Cause.** A new leader announced no host that it first found reachable.

**Fix.** A host's record has the state that was last announced, and a new leader announces any other. The routine changes of a host in a job go with the next write, so after a crash one may be announced twice.

**Test.** `host_changes_unannounced_in_an_election` in tests/bugs, and status/figures_test.cc.

**Cost.** One write when a host falls silent, and one when it returns.
