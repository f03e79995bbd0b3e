# dashboard-click-acts-on-something-else: a click could resume a job, pause another, or retry a second host

**Fixed.**

**Who found it.** An independent check of the dashboard, by a model, in a real browser on a lab fleet.

**How it showed.** A double click on Pause sent a pause and a resume, in 8 of 42 tries. A double click on Retry patched two hosts. A job that was started elsewhere took the overview, and the click that was meant for the first.

**Cause.** Each poll redraws the page, and a click went to whatever was under the pointer by then. Pause and Resume were one button.

**Fix.** Every button that changes the fleet is an `Action`, which has one verb and one subject for life. It ignores the second half of a double click. It refuses a click, and says so, if it appeared or moved in the last half second, or if it came to a pointer that has not moved since. The overview keeps its job until that ends, and a second job moves no button.

**Test.** The first seven of `web/test/clicks.test.ts`, which all fail without the fix. They answer the page's polls and set its clock themselves.

**Cost.** A click that was rightly aimed at a button that has just moved must be made again.
