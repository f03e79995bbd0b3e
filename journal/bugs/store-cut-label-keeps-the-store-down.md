# cut-label-keeps-the-store-down: a label that was cut short passed for another store's

**Fixed.**

**Found by.** An independent check of the store, by a model.

**How it showed.** One member's `current/store` was cut within its number. After a power cut, the two sound members waited for an operator to choose between two stores.

**Cause.** Release 0.2 wrote a bare number, so any bare number was believed.

**Fix.** A bare number counts only if it is as large as a time in milliseconds, and the disk has no lineage, which 0.2 never wrote. Otherwise the label is damaged.

**Test.** `cut_label_keeps_the_store_down`.

**Cost.** None.
