# dashboard-click-acts-on-something-else: a click could resume a job, pause another, or retry a second host

**Fixed.**

**Who found it.** An independent check of the dashboard, by a model, in a real browser on a lab fleet.

**How it showed.** A double click on Pause sent a pause and a resume, in 8 of 42 tries. A double click on Retry patched two hosts. A job that was started elsewhere took the overview, and the click that was meant for the first.

**Cause.** Each poll redraws the page, and a click went to whatever was under the pointer by then. Pause and Resume were one button.

**Fix.** Every button that changes the fleet is an `Action`, which has one verb and one subject for life. It ignores the second half of a double click. It refuses a click, and says so, if it appeared or moved in the last half second, or if it came to a pointer that has not moved since. The overview keeps its job until that ends, and a second job moves no button.

**Test.** Seven tests in `web/test/clicks.test.ts`, which all fail without the fix. They answer the page's polls and set its clock themselves.

**Cost.** A click that was rightly aimed at a button that has just moved must be made again.

**The first fix was incomplete,** as an independent check of it, by a model, found. A roll's page was scrolled to its end, and slid down by a row when a move ended. A click that was aimed at one host's Retry then patched another.
A button measured its place in the page, so it missed a scroll. It also remembered a pointer that had long left, so it took a click when a dialog closed over it.
Now it measures its place in the window, and forgets a mouse that leaves. So a click within half a second of any scroll must be made again. The two tests that begin "a click sends nothing" fail without this.
