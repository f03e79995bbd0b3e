# rolls-hung-and-vetoed-guests-stop-a-roll: a host with a hung guest and a vetoed one kept a roll of width one from all other hosts

**Fixed.** Found by an independent check of [an earlier fix](rolls-hung-guest-stops-a-narrow-roll.md), by a model.

**How it showed.** After 100 s the roll was still on that host, and the job had no reason.

**Cause.** `step_back_if_vetoed` and `step_back_if_guests_hang` each wanted every guest that was left to be of their own kind.

**Fix.** A vetoed guest no longer keeps a host with a hung one from being put off.

**Cost.** None.

**Test.** `hung_and_vetoed_guests_stop_a_roll`.
