# dashboard-start-all-the-same: the dashboard's "Start all the same" was always refused

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** Pressing it for a job whose guests did not all fit got 422.

**Cause.** The request lacked `must_fit: false`.

**Fix.** It has that when the dry run on the screen did not fit.

**Test.** `web/test/night.test.ts` presses the button, and checks the request. The tester's own script, which lets the job start, failed 2 runs of 2 before the fix and passed after it.

**Cost.** None.

**Review.** A second reader pressed the button twice in quick succession, in a browser on a real fleet, for an evacuation, a move and a roll that did not fit. Each time exactly one job started.
