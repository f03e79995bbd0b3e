# canary-proven-by-an-older-leader-stays-untried: a canary whose roll completed under 0.4 took no `never_canary` guest

**Fixed.** Found by an independent check of upgrades and restores, by a model.

**How it showed.** A canary began its soak under a new leader, and its roll completed under 0.4. A new leader then refused an evacuation that needed that host.

**Cause.** Release 0.4 carries `untried_level` along unread, and only a running roll cleared it.

**Fix.** The mark is also cleared if the host's roll has ended with the patch proven. The host's own stage would not do: after a restore it may be that of an earlier roll. So the roll must have ended after the mark's date.

**Test.** `canary_proven_under_0_4_stays_untried` in tests/bugs.

**Leads, not run.** If 0.4 leads until the roll's record is dropped, the mark stays until the next roll. A canary whose roll began and was cancelled under 0.4 has no mark.
