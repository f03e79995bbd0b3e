# cells-old-verdict-returns: a slip in one controller's hosts file brought back a loss that had been retracted

**Fixed.**

**Found by.** A second reader of [an earlier fix](cells-old-death-returns.md), by reading. Its developer then ran it.

**How it showed.** A host was wrongly declared dead in another cell, and returned to its own, which retracted its guest's loss. The other cell's leader alone then had a file that claimed the host, for a moment. At the next election the running guest was lost again, until its host was heard (P30).

**Cause.** A cell took the other's verdicts if that cell had ever had the host from it. The slip rewrote the host's record there, so it passed for a new stay.

**Fix.** It takes them only if that cell has had the host from it since it last had the host from that cell. The store's revisions, which both records already kept, tell that.

**Test.** `slip_in_hosts_file_brings_back_an_old_verdict` failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** On real processes, a tester took a host and its guests through over 200 random steps in three cells: changes of cell, slips in one controller's file, elections, crashes of its agent, declarations of death, cordons, labels and deletions. No running guest stayed lost once its loss had been retracted. Each step was given 4 s to settle.
