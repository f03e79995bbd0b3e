# status-deletion-changes-a-lost-moves-figures: deleting a lost guest changed its move's stall and epoch

**Fixed.** Found by an independent check of the dashboard, by a model.

**How it showed.** A move of 7 s went from 4 s of stall to 68 s.

**Cause.** An orphan stays stopped, and goes on calling its source. Its deletion gave a second outcome, with all of that in its figures.

**Fix.** Once the destination has given its figures of the loss, the outcomes of the deletion change none.

**Test.** `deletion_changes_a_lost_moves_figures` in tests/bugs.

**Cost.** None.
