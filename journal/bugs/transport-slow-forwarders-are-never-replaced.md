# slow-forwarders-are-never-replaced: a split guest took turns among three slow forwarders

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** The three forwarders of a move each passed 0.2 Mbit/s. Seven sound hosts were never tried.

**Cause.** The leader named others only for a move that was stuck and paused, and each page ended that.

**Fix.** A destination reports how many forwarders it has left for passing a trickle. From the second on, the leader names others, and first those that were not in the order.

**Test.** `slow_forwarders_are_never_replaced` in tests/bugs.

**Cost.** `MigrationReport` has a new field.
