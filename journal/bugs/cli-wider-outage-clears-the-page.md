# cli-wider-outage-clears-the-page: a pager was told that a paused move had cleared when the outage spread

**Fixed.**

**Found by.** A tester, against P89 and P41.

**How it showed.** A split guest's move was paused, and paged as critical. Hosts in three more racks fell silent. The pager got `cleared`, and the status called the pause a notice.

**Cause.** Beyond three racks, the concern's place is the cell. Its age and its announcements were kept by place, so the old one ended and the new one began its grace afresh.

**Fix.** A concern takes over the age of one of its kind with which it shares a subject, and the old one is not cleared while that is so. Where a list of subjects is cut short,
a rack and its cell are taken to share one. The same rule serves when an outage narrows, or a pause is put down to its other end.

**Test.** `wider_outage_clears_the_page` failed before, and passed 5 runs of 5 after. It tries only an outage that spreads, with one move.
[The leads](../open-leads.md) have two related suspicions.

**Cost.** A pager has a concern open for each place until the trouble ends. With over 20 subjects, a rack's may stay open until its cell's clears.

**Review.** A tester only read the change, and found no fault.
A second tester, in one run, let hosts fall silent in one rack and then in four, restarted the controller, and brought back three and then the last. The first rack was cleared only when its host was back, and every place was cleared in the end. Over 20 subjects were not tried.
