# controller-short-of-descriptors: a controller aborted if it was out of descriptors as it first led a cell, or heard a host

**Fixed.**

**Found by.** The check of the promises, with seed 42007 and lowered limits.

**How it showed.** The controller died of an uncaught "Too many open files" (P16). No data was lost.

**Cause.** An event loop opens its descriptors for its first timer or socket, and throws if it can't. A cell's loop is made on demand, and the loops for hosts' links were first used when a host called.

**Fix.** The loops for hosts' links open their descriptors at the start. If a cell's worker can't be made, the controller logs `cannot_open_cell`, refuses that host's link, and tries again at its next heartbeat.

**Test.** `controller_short_of_descriptors_aborts` failed without the fix, and passed 5 runs of 5 with it. It also demands that the cell is led once the shortage is over.

**Cost.** Up to 24 descriptors are opened earlier. A cell whose elected controller can't open it has no working leader for as long as that shortage lasts.

**Review.** A tester left two restarted controllers 2, 5 and 9 spare descriptors, in a fleet of two cells, killed a leader, and called the API for 12 s. Each was run once, and only the first made a worker fail to open. No controller ended, and both cells created a guest within a second of the limit being lifted.
