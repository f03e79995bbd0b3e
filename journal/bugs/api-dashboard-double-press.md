# api-dashboard-double-press: after a double press of Resume, the dashboard said that nothing had changed

**Fixed.**

**Found by.** The reviewer of [an earlier fix](api-dashboard-repeats-an-overtaken-request.md), which caused it.

**How it showed.** Over a slow link, a double press resumed the job, and the page said "A later request has taken its place. Nothing changed."

**Cause.** The first press gave way to the second, and was reported like a controller's refusal.

**Fix.** The page then says only that a later request has taken its place.

**Test.** "a double press makes its change, and is not said to have changed nothing" in `web/test/client.test.ts`. It calls the function that the fix added, so it was not run without the fix. The reviewer's script, which drives a browser, showed the false sentence before the fix and not after it.

**Cost.** None.
