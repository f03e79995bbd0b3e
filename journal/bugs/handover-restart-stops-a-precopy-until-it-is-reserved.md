# restart-stops-a-precopy-until-it-is-reserved: a pre-copy resumed only when all of its memory had been reserved

**Fixed.** Found by an independent check of moves and agents, by a model.

**How it showed.** After its destination's agent had restarted, a hybrid move of 4.5 GiB got no page for 15 s.

**Cause.** Only a move's first dial could overlap its reservation, in case the source had committed. But no source stops a guest before the reservation is complete.

**Fix.** Any dial may overlap it.

**Test.** `restart_stops_a_precopy_until_it_is_reserved` in tests/bugs.

**Cost.** None.
