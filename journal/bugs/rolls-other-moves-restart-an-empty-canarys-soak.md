# rolls-other-moves-restart-an-empty-canarys-soak: any move in the cell started an empty canary's soak again

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** A move every 5 s between two other hosts kept a soak of 8 s from ending.

**Cause.** The soak was one time of beginning, which any move in flight reset. So did a guest's arrival, so that short-lived guests never proved a host.

**Fix.** The soak adds up its time, with guests and in all. A move of the roll's own only puts the verdict off.

**Cost.** None.

**Test.** `other_moves_restart_an_empty_canarys_soak`, and `Soaks.TheTimesOfShortLivedGuestsAddUp`.
