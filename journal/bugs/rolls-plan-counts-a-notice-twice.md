# rolls-plan-counts-a-notice-twice: `ferry plan` counted a notice once for each cell

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** Two hours of work after a notice of a day did not fit in 48 hours.

**Cause.** A later cell's forecast began its notices at its own turn.

**Fix.** Its notices are shortened by the time that has passed.

**Cost.** None.

**Test.** `plan_counts_a_notice_twice`.
