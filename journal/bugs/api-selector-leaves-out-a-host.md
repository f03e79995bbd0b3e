# api-selector-leaves-out-a-host: `ferry host cordon --selector` left out a host whose labels were not known, and exited with 0

**Fixed.**

**How it showed.** The store was lost while a host was off. The cordon said nothing of it, and it was given a guest when it returned.

**Found by.** A tester of the clients and connectors.

**Cause.** The command trusted the list of hosts, whose selector passes over a host that has never been heard.

**Fix.** `cordon` and the other changes to hosts act on those that are selected, name each host whose labels would decide, and exit with 1, or with 4 if they changed none. `ferry hosts --selector` names them on standard error. `GET /v1/hosts` still lists only the hosts that are known to match; the others have the incarnation 0.

**Test.** `cordon_by_selector_leaves_out_an_unheard_host` failed in the one run without the fix, and passed 5 runs of 5 with it.

**Cost.** A command with a selector lists the hosts once more.

**Review.** A tester read it, and found no gap.
