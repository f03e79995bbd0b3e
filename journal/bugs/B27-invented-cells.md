# B27: one host's key could invent cells, which took the fleet's ceiling for good

**Fixed.**

**How it showed.** The key of a host that was not in the hosts file said hello for 255 cells. They outlived its revocation and a restart, and the real cell was left with one move at a time.

**Cause.** Any hello made a cell, and a cell existed for as long as the store had its leader's record.

**Fix.** A cell exists only while the hosts file of a live controller has it. Each controller names its file's cells in its heartbeat, and the election ignores all others, whatever the store holds. A hello for any other cell is refused.

**Test.** `one_key_uses_up_the_cells` failed before the fix, and passed 3 runs of 3. `stored_cells_outlive_the_hosts_file`, for cells that are already stored, failed before and passed 5 of 5.

**Cost.** A cell that is taken out of every hosts file is no longer shown, and nor are the jobs that had a part in it. Its records stay in the store. In a heartbeat, `highest_terms` now lists the cells of the hosts file.
