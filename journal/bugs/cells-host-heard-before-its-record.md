# cells-host-heard-before-its-record: a host that changed its cell could be heard before its record was taken over

**Fixed.**

**Found by.** The suite, once, in `slip_in_hosts_file_erases_a_cordon moved`.

**How it showed.** A cordoned host moved to another cell. It stayed closed, but the operator's reason was replaced by "an order that the store has lost".

**Cause.** The new cell's leader took reports from the host while it was still asking the store whether another cell knew it. Since [hosts remember their cordons](jobs-old-roll-opens-a-host.md), it then cordoned the host again, and that later date outranked the true record.

**Fix.** While a new hosts file is being checked, a leader ignores the reports of hosts that it does not know.

**Test.** `slip_in_hosts_file_erases_a_cordon moved stalled` holds the store still for that moment. It failed 4 runs of 4 without the fix, and passed 5 of 5 with it.

**Cost.** A new host may be heard one report later.

**Review.** A tester tried to break the fix, only by reading, and it held. The leader turns a new host's reports away from the moment that the file is replaced until the store has answered or its term is over.
