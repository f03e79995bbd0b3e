# rolls-hung-and-vetoed-guests-stop-a-roll: a host with a hung guest and a vetoed one keeps a roll of width one from all other hosts

**Open.** Found by an independent check of [an earlier fix](rolls-hung-guest-stops-a-narrow-roll.md), by a model.

**How it showed.** After 100 s the roll was still on that host, and the job had no reason.

**Cause.** `step_back_if_vetoed` and `step_back_if_guests_hang` each want every guest that is left to be of their own kind.

**Fix.** None has been tried.

**Test.** `hung_and_vetoed_guests_stop_a_roll` is expected to fail.
