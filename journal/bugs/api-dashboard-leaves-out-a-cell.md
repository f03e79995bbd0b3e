# api-dashboard-leaves-out-a-cell: the dashboard's lists left out a cell with no leader, and did not say so

**Fixed.**

**Found by.** A reader of the code.

**How it showed.** By reading: the list of lost guests could be empty while a cell that had some had no leader. The page's banner showed only the worst concern, which could be another.

**Cause.** The lists ask with `partial=true`, and ignore `unavailable_cells`.

**Fix.** While the fleet's status has a cell with no leader, every page names it in a banner, and says that the lists leave it out.

**Test.** "says that a list leaves out a cell with no leader" in `web/test/night.test.ts`, which adds such a cell to the real status. It was not run without the fix.

**Cost.** None.

**Review.** A second reader added a cell with no leader to a real fleet's status, as the test does, and saw the banner on seven kinds of page in a browser. No real cell lost its leader. The banner goes by the status alone: a made-up list with `unavailable_cells` got none while the status had every cell. That is among [the open leads](../open-leads.md).
