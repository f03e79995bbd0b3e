# rolls-roll-fails-for-the-room-of-a-discarded-canary: a roll failed for want of room while its first canary stood empty

**Fixed.** Found by an independent check of rolls, by a model.

**How it showed.** Guests with `never_canary` could go only to a canary that had given way.

**Cause.** Such a host stayed barred, and the planner waited only for canaries that still soaked.

**Fix.** If no other host can be emptied without its room, its empty soak proves the patch for its cell.

**Cost.** None.

**Test.** `roll_fails_for_the_room_of_a_discarded_canary`, and `Soaks.ACanaryThatGaveWayPassesIfNoOtherHostCanBeEmptiedWithoutIt`.
