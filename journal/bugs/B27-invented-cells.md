# B27: one host's key could invent cells, which took the fleet's ceiling for good

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** The key of a host that was not in the hosts file said hello for 255 cells. They outlived its revocation and a restart, and the real cell was left with one move at a time.

**Cause.** Any hello made a cell, and a cell existed for as long as the store had its leader's record.

**Fix.** Only a controller's hosts file makes a cell. Each controller names its file's cells in its heartbeat, and the election ignores all others, whatever the store holds. A hello for a cell that has never existed is refused. One that has left the file lasts for 10 s after a host of it calls, and for an hour after one reports a guest.

**Test.** `one_key_uses_up_the_cells` failed before the fix, and passed 3 runs of 3. `stored_cells_outlive_the_hosts_file`, for cells that are already stored, failed before and passed 5 of 5.

**Cost.** A cell that is taken out of every hosts file is in the end no longer shown, and nor are the jobs that had a part in it. Its records stay in the store. In a heartbeat, `highest_terms` now lists the cells that exist. A key that invented cells under an earlier version can keep those alive until it is revoked.

**Review.** A second reader found that with the first fix a file that was cut short made a cell vanish at once with its running guests, and nothing said so. `unlisted_cell_vanishes_with_its_guests` showed that, and now passed 5 runs of 5. If such a cell's hosts are all silent, it is still missing after the controllers' restart, until one calls.
