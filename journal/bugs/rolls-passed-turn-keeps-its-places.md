# rolls-passed-turn-keeps-its-places: a cell that passed its turn kept the places that the next one needed

**Fixed.** Found by an independent check of the fixes, by a model.

**How it showed.** A host of the first of two cells was silent for 20 s, and the roll then stood still for good.

**Cause.** Two fixes met. The idle cell passed its turn, but its empty hosts still took both of its places. The next cell kept the turn while it waited for one.

**Fix.** A cell without a turn lends its places once its hosts have been well for the soak time. A cell that waits for a place passes its turn.

**Cost.** None.

**Test.** `passed_turn_keeps_its_places`.
