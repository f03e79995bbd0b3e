# cli-loss-at-a-restart-is-never-paged: a guest that was lost while the announcing controller restarted got no concern event

**Fixed.**

**Found by.** A tester, against P89.

**How it showed.** 22 lost guests were paged, and 21 deleted. Another was lost while the controller restarted. The status listed it, and no event came.
So it was with two hung guests, of which one recovered, and hung again during the restart.

**Cause.** No event says that a concern has shrunk. A controller that took over compared what it saw with the last event, which was out of date.

**Fix.** A controller that begins to speak for all announces once more each concern that had several subjects. One with a single subject can't have shrunk.

**Test.** `loss_at_a_restart_is_never_paged`, with and without `again`, failed before, and passed 5 runs of 5 after.

**Cost.** Such a concern is announced again, with a new id, when the first controller changes, restarts or regains the store, even if nothing is new.

**Review.** A tester only read the change, and found no fault.
A second tester, in one run with three controllers, let a concern shrink from three lost guests to one, froze the first controller, and lost another guest. That loss was announced, and once more when the controller woke. Nothing was cleared.
