# B31: after the store was lost, a silent cell did not exist, and "all" left it out

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** One cell was cut off while the controllers came back with empty disks. `ferry evacuate all` exited with 0 without its hosts, and `ferry status` showed nothing amiss.

**Cause.** A cell came to exist only when one of its hosts called.

**Fix.** The hosts file makes the cells ([B27](B27-invented-cells.md)). So a silent cell has a leader, its hosts are shown as unreachable, with the remark that their guests are not known, and a job on `all` covers them. A cell that has never had a leader is claimed only after its controller has been up for 0.6 s. Otherwise the first to start would take every cell, and hand them over in the fleet's first seconds.

A guest on such a host still got 404, and its name could be given again. Now a request for a guest that no cell has gets 503, and so does a creation, while any listed host is neither dead nor has been heard by a leader of this store. That covers a restore too, as a host's record names its store.

A new fleet must not wait so for hosts that have yet to start. So each host keeps on its disk that a store has had a record of it, and tells each new leader. If some host has been heard, and none in any cell was known to an earlier store, the fleet is new. A lost store whose only heard hosts are new, or have lost their disks, can't be told from that. A list of guests still answers with those that are known, while the host is shown with its remark.

**Test.** `silent_cell_is_left_out_of_all` failed before the fix, and passed 3 runs of 3. `unheard_hosts_guest_is_not_found` and its forms `restored`, `cell` and `all` got 404 before the second fix. In the form `rebooted`, only the disks of the other hosts show that the fleet is not new. Each of the five passed 5 runs of 5.

**Cost.** A listed cell takes its share of the fleet's ceiling before any of its hosts has started. After a loss or a restore, one silent host stops every creation in the fleet until it is heard, found dead or unlisted. From then on, so does a host that is added to the file, until it starts. `Report`, `Orders` and the record of a host have new fields.

**Review.** On real processes, a tester emptied all three members of the store while one cell was cut off. The other cell's hosts then rebooted, and later lost their disks, and every controller was killed both times. The silent hosts stayed listed, their guest's name was neither denied nor given again, and jobs on `all`, on their rack and on a selector waited for them.
