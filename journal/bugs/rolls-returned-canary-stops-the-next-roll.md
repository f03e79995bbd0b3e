# rolls-returned-canary-stops-the-next-roll: a cancelled roll's canary holds a later roll whenever it is silent

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** A roll by hand was cancelled before its canary was touched. That host was uncordoned, and carried a guest again at its old level. While its agent was down later, a new roll for that level offered no host, and said that this one had not come back from its patch. By that reason, `ferry host skip` ends the wait.

**Cause.** `untried_level` outlives a return to service at the old level, and `is_down_for_forgotten_roll` asks no more of a silent host.

**Fix.** A silent host that has living guests on this store's record is not taken to be in its flash. Clearing the level when the host is opened unpatched was the other way, but an operator may uncordon a host whose flash has yet to reboot it. For that reason an empty host still counts, until it is heard or skipped.

**Test.** `long_returned_canary_stops_the_next_roll`, and `jobs/reopened_test.cc`.
