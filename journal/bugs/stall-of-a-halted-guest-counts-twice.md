# stall-of-a-halted-guest-counts-twice: a move of 21 s showed 33 s of stall

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** A vCPU waited through a cut, and the guest was halted because its source was declared dead. The source returned, and the move completed.

**Cause.** The stall is the stops plus the waits, and a model guest's wait went on counting through its halt. A real VM's sampler already ended each wait at a stop.

**Fix.** No wait counts while the guest is stopped. A model guest whose process dates from 0.4 still adds such a wait when it ends.

**Tests.** `stall_of_a_halted_guest_counts_twice` in tests/bugs, and `StallLog.AWaitDoesNotCountWhileTheGuestIsHalted`.

**Cost.** A guest that starts to run reads one word for each possible vCPU.
