# api-dashboard-guesses-about-an-unheard-move: the dashboard said that a guest still ran on its source, while it ran on its destination

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** Both hosts lost the controller during a pre-copy, and the move handed over by itself. Its page said that nothing was at risk yet (P41).

**Cause.** The page went by the move's state alone.

**Fix.** It says that the guest may have been handed over since, and that neither host should be rebooted. `ferry migration explain` keeps that advice if the move was last heard of as stuck; that was found by reading.

**Test.** None in the suite. The tester's script, which drives a browser, failed 2 runs of 2 without the fix, and passed its one run with it.

**Cost.** None.

**Review.** A second reader found that the page still guessed if only the source was silent, which is [now fixed](api-silent-source.md). With that fix, they watched a real move's page in a browser while its source was cut off, then both of its hosts, and then neither. It gave the warning in both cuts, and dropped it afterwards.
