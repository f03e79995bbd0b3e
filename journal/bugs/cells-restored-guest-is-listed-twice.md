# cells-restored-guest-is-listed-twice: after a restore, a running guest was also listed as presumed lost, in another cell

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A host was evacuated and given to another cell, and then a backup from before both was restored. One uid was in two cells for good: running in one, and `presumed_lost` in the other, with "no host has it". It could be neither moved nor deleted by its uid.

**Cause.** The new cell took over the backup's record of the guest, before the old cell had heard where it now ran. Each cell then judged that uid by its own hosts alone.

**Fix.** A leader that has a guest which only a backup names, and none of its hosts has, looks for it in the other cells' records every 2 s. If one has seen it since the restore, in a later generation, the term ends, and the next leader drops the backup's record. Until then the guest is listed twice, and a command that names it is refused.

**Test.** `restore_lists_a_running_guest_as_gone` failed 4 runs of 4 before the fix, and passed 5 of 5 with it. Its finder gave the list 10 s to be right. In the suite it has 40 s, since the fix needs an election and the bug lasted for good.

**Cost.** One election in that cell. While such guests are listed, its leader reads up to 64 records of each other cell every 2 s.

**Review.** A tester read it for a way to elect for ever or to drop a live guest's record, and found none.
