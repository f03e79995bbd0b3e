# status-ended-move-denies-its-stall: a stall of 14 s was given as at most 3 ms

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** The leader could not hear the destination, and the source reported the move's end. The bound fell to the last figure, for the move, its job and the job's report.

**Cause.** The unmeasured time was counted only while a move was in flight.

**Fix.** It is stored with the ended move, and summed for its job and its guest, until the destination's last figure comes (status/stall.h). A move that is lost with its destination keeps it for good.

**Test.** `stall_of_an_unheard_destination_is_called_exact` in tests/bugs, and status/figures_test.cc.

**Cost.** One more write for a move whose source is the first to tell of its end.
