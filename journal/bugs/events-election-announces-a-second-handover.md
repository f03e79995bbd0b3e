# events-election-announces-a-second-handover: an election announced a handover that was long over

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** A move's events read `postcopy`, `handover`, `completed`.

**Cause.** A new leader shows a committed move as `handover` until a host says more, and announced that as a change from the stored state.

**Fix.** It announces no handover of a stored move whose guest is known to have started on its destination.

**Test.** `election_announces_a_second_handover` in tests/bugs, and status/figures_test.cc.

**Cost.** None.
