# api-repeat-misses-its-guest: the repeat of a change got 404 once its guest had gone, or changed a namesake

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** A deletion was carried out, its answer was lost, and its repeat got 404 (P22). A repeated change of labels took a label from a new guest of that name in another cell (P108).

**Cause.** Only the cell that carried out a change has its receipt, and the API chose the cell by where the guest is now.

**Fix.** The search for the guest asks each cell for the receipt too, as those for a job and for a new guest's name did. A repeat goes to the cell that has it.

**Test.** `repeat_relabels_a_namesake` and `repeated_deletion_is_refused` both failed before the fix.

**Cost.** None.
