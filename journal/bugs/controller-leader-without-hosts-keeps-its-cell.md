# leader-without-hosts-keeps-its-cell: a leader that reached only the store kept its cell

**Fixed.** Found by a model, in reading.

**How it showed.** A leader was cut off from all of its hosts. Its cell did nothing, though two other controllers reached every host.

**Cause.** An election asked only who reaches the store.

**Fix.** A host that can't reach its leader stays with another controller, whose heartbeat says so after 10 s. A leader that has had no host for as long then gives its cell up.
For ten minutes it is elected only if no other can be, or if that cell's hosts come to it.

**Test.** `leader_without_hosts_keeps_its_cell` in tests/bugs, with one controller cut off and with two.

**Cost.** A heartbeat has two new fields.
