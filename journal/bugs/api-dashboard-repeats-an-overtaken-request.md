# api-dashboard-repeats-an-overtaken-request: the dashboard sent a late request again, and so undid a later Pause

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** The network held a Resume for a few seconds. The operator pressed it again, and then Pause, which was confirmed. The held request was rightly refused, and the dashboard repeated it with a new date (P56, P102).

**Cause.** It repeated an overtaken request whatever the tab had asked since.

**Fix.** A request is not sent, or sent again, once the tab has begun a later one for the same job or host.

**Test.** "an overtaken change is not sent again after a later one" in `web/test/client.test.ts`. It failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A second reader held a Resume in a browser, on a real fleet, and pressed Resume and Pause meanwhile. The held request got 503 and was not repeated, and the job stayed paused. A double press showed [a bug that this fix had made](api-dashboard-double-press.md), which is fixed.
