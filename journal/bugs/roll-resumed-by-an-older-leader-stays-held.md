# roll-resumed-by-an-older-leader-stays-held: a roll that was resumed under 0.4 was held for ever by the next leader

**Fixed.** Found by an independent check of upgrades and restores, by a model.

**How it showed.** A roll halted for a failed patch. It was retried and resumed while a controller of 0.4 led. Under a newer one it was running, but held for that failure.

**Cause.** Release 0.4 carries `harm` along unread, and only a resumption cleared it.

**Fix.** A roll that is neither halted nor being cancelled has no harm. See also [the converse](upgrade-clears-a-bad-patch.md).

**Test.** `roll_resumed_under_0_4_is_held_for_ever` in tests/bugs.
