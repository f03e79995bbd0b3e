# rolls-guest-moves-to-and-fro: a roll moved one guest to and fro beside another roll's canary

**Fixed.** Found by an independent check of recorded histories, by a model.

**How it showed.** The spare room was on a cancelled roll's canary. A guest moved six to eight times, and the dry run did not fit.

**Cause.** The wave counted on the canary for an ordinary guest. That guest went first, avoided the canary, and took the only room of a `never_canary` guest.

**Fix.** While a cell has a canary, the guests that must avoid it leave their host first.

**Cost.** None.

**Test.** `roll_moves_a_guest_to_and_fro`.
