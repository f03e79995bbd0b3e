# B32: records that the hosts file contradicted took commands, judged guests and were awaited

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A host that was given to another cell stayed in its old one. That ghost took its cordon, and had its running guest called lost. If its old cell had a higher term, the new one refused it. And a host that was taken out of the file was awaited by every later leader, so a dead guest was never called lost.

**Cause.** A leader never dropped a host that had a record. An agent kept one highest term, though each cell counts its own.

**Fix.** A new leader [leaves out the records](../../src/programs/controller/cells/stored_records.h) of hosts that the file gives to another cell, with those of their guests, and fails any job that had yet to finish with such a host. The records stay in the store. If the host is given back they count again, but for those of guests that another cell has deleted or moved meanwhile. A leader that reads such a change ends its term, and a connection is checked against the file at each report. An agent forgets its term when its cell changes. A host that is in no cell, is silent and has no guest on record is neither shown nor awaited, and takes no command. Its record is kept, so a slip in the file loses no cordon.

A cordon used to stay behind in the old cell, so the host was in service after its next reboot. Now a cell that is given a host looks for its record in the other cells. [A later fix](cells-orders-stay-behind.md) made that complete.

**Test.** `cordon_stays_in_the_old_cell` and its forms `unlisted` and `slip` showed a host in service before that fix; `lifted` checks the way back. Each passed 5 runs of 5. `host_moved_to_another_cell_has_a_ghost`, `host_in_a_new_cell_loses_a_running_guest`, `moved_host_is_refused_by_its_new_cell` and `retired_host_is_awaited_for_ever` each failed before the fix, and passed 6 runs of 6. `AnEmptyHostThatIsNoLongerListed…`, `TakingAnUnheardHostOutOfTheFile…` and `AnotherCellsTermIsForgotten` are unit tests.

**Cost.** Moving a host costs each of the two cells an election. The store has a new key, `away/HOST`.

**Review.** A second reader found that the first fix erased those records, so that a slip in the file lost a confirmed cordon and a guest's labels. `slip_in_hosts_file_erases_a_cordon` shows that, and its form `moved` shows a host that really goes and comes back. The first failed before the second fix, and each passed 5 runs of 5 after it.

A third reader found that any record of the host in another cell counts as its having been heard there, though a cordon during the slip writes one too. So does an earlier stay there.
The forms `ordered` and `again` show that, and both lost the labels. Now each guest is asked about by itself: its record goes only if the other cell has
its deletion, or has it on another host in a later generation. No old record can show either.
