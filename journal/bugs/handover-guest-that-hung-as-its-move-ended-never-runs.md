# guest-that-hung-as-its-move-ended-never-runs: a guest waited for ever for pages that had arrived

**Fixed.** Found by an independent attempt to break [an earlier fix](handover-restart-refuses-a-whole-guest-under-yama.md), by a model. It was in no release.

**How it showed.** A split guest hung while its agent restarted, and that agent was forbidden `pidfd_getfd`. Its move completed, but its memory was never released.

**Cause.** That fix let an agent pull a split guest's pages without its userfaultfd. The move's record is cleared at its end, so nothing then said that a release was owed.

**Fix.** Only a guest that has not started is adopted without its userfaultfd. We did not choose to release whenever the descriptor comes, since that might unregister the tracking of a later move.

**Test.** `guest_that_hung_as_its_move_ended_never_runs` in tests/bugs.

**Cost.** None.
