# jobs-held-roll-keeps-a-budget-from-a-rescue: an urgent evacuation waited for a held roll

**Fixed.** Found by an independent check of jobs under faults, by a model.

**How it showed.** The roll's pre-copy waited for the hold to end, and kept the only place of a budget that the rescued guest shared.

**Cause.** A waiting pre-copy gave way only if its own guest was to be rescued, and no move gave way to a rescue in another cell.

**Fix.** Any waiting move is withdrawn if an urgent job waits for its place in a budget, or under the cell's ceiling. A claim tells the other cells which of its groups are urgent.

**Test.** `held_roll_keeps_a_budget_from_a_rescue` in tests/bugs, and jobs/rescues_test.cc for another cell.

**Cost.** Such a pre-copy begins again after the hold.
