# cells-retired-host-is-not-released: a retired host that was listed in another cell was never heeded there

**Fixed.**

**How it showed.** An empty host was switched off and taken out of the hosts file, and later listed in another cell. It was connected and well, but was shown as unreachable until its old cell happened to have an election (P17, P49, P105).

**Found by.** A tester of the controller's fixes.

**Cause.** [The fix for hosts that change their cell](cells-orders-stay-behind.md) brought this in. The new cell waits for the old one to release the host, which only a new leader does. The old leader stepped down only for a host that it showed, and it does not show a retired one.

**Fix.** A leader steps down when the file gives another cell any host of which it has a record.

**Test.** `retired_host_is_never_heard_in_another_cell` failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** The old cell has an election, as for any other host that leaves.

**Review.** On real processes, a tester retired a cordoned host and listed it in another cell four times over, through three cells, with a leader killed while it was in none. It was heard each time, and kept its cordon.
