# cli-plan-counts-on-a-closed-host: `ferry plan` said that a roll fitted, which a dry run refused

**Fixed.**

**Found by.** A tester who tried to break [an earlier fix](cli-inventory-counts-what-is-gone.md).

**How it showed.** The only spare host was cordoned, or a guest's own host was silent. `ferry plan` of a fresh inventory exited with 0, and `ferry roll all --dry-run` with 1.

**Cause.** The inventory did not have the hosts' states, and the forecast took every host to be in service.

**Fix.** The inventory has each host's `state`. The forecast cordons a host that is cordoned, evacuated, silent, quarantined or dead. If a guest that must move is on a silent or quarantined host, `ferry plan` names it and exits with 2.

**Test.** `plan_counts_on_a_closed_host`, with and without `silent`, failed without the fix, and passed 5 runs of 5 with it. `Forecast.CountsOnNoRoomInAClosedHost` covers the other states.

**Cost.** To plan as if such a host were well, an operator must take its `state` out of the file. A host that a job is emptying or patching is still taken to reopen.

**Review.** A tester compared `ferry plan` with a dry run on three hosts: all well, with four sets of cordons, with the spare host silent, and with a guest lost by a power cut. They agreed. They differed just after the silent spare had come back, in both of two runs: the host was `in_service` and the plan fitted, but the dry run found no room. Where that was timed, it fitted about 3 s after the return. An inventory in mid-roll was not tried.
