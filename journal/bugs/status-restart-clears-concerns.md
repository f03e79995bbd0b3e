# status-restart-clears-concerns: a controller that had restarted told the pager that a loss had cleared

**Fixed.**

**How it showed.** The first controller restarted while a host was down. It sent `cleared` for "Guests are lost", and paged again a second later.

**Found by.** A tester of the clients and connectors.

**Cause.** It cleared every announced concern that it did not see, and it had yet to see the cell, whose new leader was waiting for that host.

**Fix.** A controller clears a concern only once it has looked where the concern came from: at every cell, at the store's members, at the job's time left, or at the rule's guests. It gives a failing webhook 15 s to fail again.

**Test.** `restarted_controller_clears_a_loss` failed in the one run without the fix, and passed 5 runs of 5 with it. The concerns that come from no cell were found by reading, and have no test of their own.

**Cost.** After a restart, `cleared` can come later. A cell that has had no leader since then delays it for the concerns of all cells.

**Review.** A tester of this fix found that "Controllers are dead" was still cleared, since a new process takes every stored heartbeat for a fresh one. That now waits until each subject's heartbeat has been seen to change. `restarted_controller_clears_a_dead_one` failed in the one run before that, and passed 5 runs of 5 after it. A tester tried to break its latest fix by reading, and it held.
