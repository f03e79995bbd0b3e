# stall-forgets-a-stop-across-a-restart: a stop of 12 s was reported as 10 ms of stall

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** The source's agent crashed after it had stopped the guest and before the commit. The move completed, and its stall left that stop out.

**Cause.** Each agent took the guest's finished stops afresh as those from before the move. The new agent had resumed the guest by then.

**Fix.** The first agent keeps that sum in the move's record, in four bytes that were padding. A later agent knows it to a millisecond.

**Tests.** `stall_forgets_a_stop_across_a_restart` in tests/bugs, and `Record.AStopThatEndsDuringAMoveIsNeverOneFromBeforeIt`.

**Cost.** None. The control block's format is the same.
