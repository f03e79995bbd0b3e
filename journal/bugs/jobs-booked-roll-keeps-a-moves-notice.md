# booked-roll-keeps-a-moves-notice: of two booked jobs, the earlier gave notice too late, and missed its window

**Fixed.** Found by an independent check of what clients are told, by a model.

**How it showed.** A roll was booked for the next day, and a move of one of its guests for sooner. The converse showed too.

**Cause.** While both jobs stood still, the guest's notice stayed with whichever had it.

**Fix.** It goes to the job whose window opens first.

**Test.** `booked_roll_keeps_a_booked_move_from_its_notice` and `booked_move_keeps_a_booked_evacuation_from_its_notice`.

**Cost.** If the guest is still on a host of the later job, that job gives its notice anew.
