# rolls-returned-canary-stops-the-next-roll: a cancelled roll's canary holds a later roll whenever it is silent

**Open.** Found by an independent check of rolls, by a model.

**How it showed.** A roll by hand was cancelled before its canary was touched. That host was uncordoned, and carried a guest again at its old level. While its agent was down later, a new roll for that level offered no host, and said that this one had not come back from its patch. By that reason, `ferry host skip` ends the wait.

**Cause.** `untried_level` outlives a return to service at the old level, and `is_down_for_forgotten_roll` asks no more of a silent host.

**What is left.** No fix has been tried. Clearing that level when the host is opened unpatched is the likely one, if no operator can still be flashing it then.

**Test.** `long_returned_canary_stops_the_next_roll` is expected to fail.
