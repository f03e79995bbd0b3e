# host-without-landlock-draws-every-guest: new model guests all went to the host that could start none

**Fixed.** Found by an independent attempt to break an earlier fix, by a model. It was in no release.

**How it showed.** One host of three had no Landlock. It stayed the emptiest, so four new guests in a row failed there, and no concern was raised.

**Cause.** Its agent found out only at each start, and did not report it.

**Fix.** Each report says why its host can start no model guest. Creations and plans heed that. A host that has no hypervisor either raises `hosts_run_no_guests`.

**Test.** `host_without_landlock_draws_every_guest` in tests/bugs.

**Cost.** `Report` has a new field.
