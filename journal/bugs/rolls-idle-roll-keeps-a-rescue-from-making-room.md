# rolls-idle-roll-keeps-a-rescue-from-making-room: a roll that was booked for tomorrow kept a rescue from making room

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** An urgent evacuation got 422, and completed without the roll.

**Cause.** Only guests on hosts outside every job could step aside.

**Fix.** So may those whose hosts wait for another roll. Such a guest belongs to one job in each plan, or each would keep replacing the other's notice.

**Cost.** None.

**Test.** `idle_roll_keeps_a_rescue_from_making_room`, and `StepsAside.GuestsThatWaitForAnIdleRollStepAsideAfterTheirNotice`.
