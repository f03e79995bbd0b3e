# dashboard-lost-guest-stayed: a move's page said that a lost guest had stayed on its host

**Fixed** in the dashboard.

**Who found it.** An independent check of the dashboard, by a model, in a real browser on a lab fleet.

**How it showed.** A source lost power while a move was preparing. The move's page said "vm3 stayed on r0h0". In another scene, a new guest's page listed the lost move of a deleted guest of the same name.

**Cause.** The page told a guest's fate from the state of its move, and looked its past up by name.

**Fix.** While any guest is lost or presumed lost, the page polls the list of those, and marks each of their moves and events, by uid. An aborted move says only that its guest never ran on the destination. A guest's page leaves out what has another uid.

**Test.** The first three of `web/test/pages.test.ts`, and the last of `web/test/operator.test.ts`, on a real fleet. That one first expected a power cut in pre-copy to abort the move. The controller called that move lost, so it now also opens an earlier, aborted move of the same guest.

**Cost.** One more request a second for each tab, while a guest is lost.
