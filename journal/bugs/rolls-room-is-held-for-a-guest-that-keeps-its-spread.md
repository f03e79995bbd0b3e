# rolls-room-is-held-for-a-guest-that-keeps-its-spread: room was kept for ever for a guest that could not use it

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** An urgent evacuation never moved a small guest, and never ended.

**Cause.** The room was counted without `keep_spread` and `never_canary`.

**Fix.** It heeds both.

**Cost.** None.

**Test.** `room_is_held_for_a_guest_that_keeps_its_spread`, and `KeepingRoom.NoneIsKeptWhereASpreadForbidsItsGuestToGo`.
